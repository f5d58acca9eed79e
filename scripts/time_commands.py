#!/usr/bin/env python3
"""Prints the milliseconds that commands take, and the calls behind the dashboard's pages. It gives orders, so use a fleet made for it:

    bin/fleetwave dev -- scripts/time_commands.py
    bin/fleetwave-lab swell --stand-ins --services 10 --phases idle -- scripts/time_commands.py search small0
"""

from __future__ import annotations

import argparse
import json
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

FLEETWAVE = str(Path(__file__).resolve().parent.parent / "bin/fleetwave")
PATIENCE_S = 60
failed: list[str] = []


def fleetwave(*args: str) -> str:
    return subprocess.run([FLEETWAVE, *args], check=True, capture_output=True, text=True, timeout=PATIENCE_S).stdout


def timed(name: str, action: Callable[..., object], *args: Any) -> None:
    began, trouble = time.monotonic(), ""
    try:
        action(*args)
    except subprocess.CalledProcessError as error:
        trouble = f" exit code {error.returncode}: {(error.stderr or error.stdout).strip()[-100:]}"
    except (subprocess.TimeoutExpired, OSError) as error:
        trouble = f" failed: {str(error)[-100:]}"
    if trouble:
        failed.append(name)
    print(f"{name}: {1000 * (time.monotonic() - began):.0f} ms{trouble}", flush=True)


def add_service(name: str, folder: Path) -> None:
    """Ships one commit of a new service, and leaves a second waiting behind a freeze."""

    def git(*args: str) -> str:
        return subprocess.check_output(["git", "-C", str(folder), "-c", "user.name=A", "-c", "user.email=a@example.com", *args], text=True)

    def merge() -> str:
        git("commit", "--allow-empty", "--message=A change")
        commit, deadline = git("rev-parse", "HEAD").strip(), time.monotonic() + PATIENCE_S
        while commit not in fleetwave("commits", name, "--json") and time.monotonic() < deadline:
            time.sleep(0.2)
        return commit

    git("init", "--initial-branch=main")
    git("commit", "--allow-empty", "--message=The first")
    source = {"repository": f"file://{folder}", "build": "mkdir out && date +%N > out/stamp", "output": "out"}
    run = {"command": "/usr/bin/python3 -m http.server --bind 127.0.0.1 $PORT", "listen": ":8472"}
    (folder / "service.yaml").write_text(json.dumps({"name": name, "source": source, "run": run, "rollout": {"bake": "0s"}}))
    fleetwave("apply", str(folder / "service.yaml"))
    fleetwave("where", merge(), f"--wait={PATIENCE_S}s")
    fleetwave("freeze", name, "--reason=timing")
    merge()


def time_commands(service: str, with_commits: str, commit: str) -> None:
    host = json.loads(fleetwave("hosts", "--json", "--limit=1"))["hosts"][0]["node"]["name"]
    for name, command in {
        "status": "status",
        "status SERVICE": f"status {service}",
        "doctor": "doctor",
        "endpoints": f"endpoints {service}",
        "report": "report",
        "where": f"where {commit}",
        "hold": f"hold {commit} --service={with_commits} --reason=timing",
        "pin": f"pin {service} name={host} --despite-freeze --reason=timing",
        "unpin": f"unpin {service} --reason=timing",
        "hosts drain": f"hosts drain {host} --reason=timing",
        "hosts undrain": f"hosts undrain {host} --reason=timing",
    }.items():
        timed(name, fleetwave, *command.split())


def time_pages(link: str, service: str, commit: str) -> None:
    browser = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())
    api = browser.open(link).url + "api/"
    headers = {"Origin": link.split("/?")[0], "Content-Type": "application/json"}

    def first_status() -> None:
        with browser.open(api + "status", timeout=PATIENCE_S) as events:
            next(line for line in events if b'"services"' in line)

    def call(method: str, request: object) -> None:
        browser.open(urllib.request.Request(api + method, json.dumps(request).encode(), headers), timeout=PATIENCE_S).read()

    def call_all(*calls: tuple[str, object]) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda one: call(*one), calls))

    some = {"service": service, "limit": 50}
    timed("overview page", first_status)
    timed(
        "service page", call_all, ("ListRollouts", some), ("ListCommits", {**some, "newest": True, "withTimes": True}),
        ("GetService", {"service": service}), ("ListHosts", {**some, "onlyTroubled": True}), ("ListHosts", {**some, "onlyRestarted": True}),
    )
    timed("hosts page", call, "ListHosts", some)
    timed("commit page", call, "GetCommit", {"commit": commit})
    timed("report page", call, "GetDeliveryReport", {"sinceUnixMs": int(time.time() - 30 * 86400) * 1000})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("service", nargs="?", help="the service to ask about (default: a new one)")
    parser.add_argument("with_commits", nargs="?", help="a service that has commits, if that one has none")
    options = parser.parse_args()
    service = options.service or "timed"
    with_commits = options.with_commits or service
    with tempfile.TemporaryDirectory() as folder:
        if not options.service:
            Path(folder).chmod(0o755)
            add_service(service, Path(folder))
        commit = json.loads(fleetwave("commits", with_commits, "--json"))["commits"][-1]["id"]
        with subprocess.Popen([FLEETWAVE, "dashboard", "--json"], stdout=subprocess.PIPE) as dashboard:
            assert dashboard.stdout
            try:
                time_pages(json.loads(dashboard.stdout.readline())["link"], service, commit)
            finally:
                dashboard.terminate()
        time_commands(service, with_commits, commit)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
