"""Service files that operators apply against each other, and what a program's clients and neighbours see of its files."""
import itertools
import json
import os
import random
import re
import socket
import subprocess
import time
from pathlib import Path

from fleet.access import login
from fleet.mixed import Storm
from fleet.operations import cold_boots, command, restore, unrest
from fleet.rig import PATIENCE, Fleet
from fleet.signals import prometheus
from fleet.suite import scenario
from fleet.undoing import leader_falls
from harness.rig import FRONT, need
from harness.system import background, now, read, sh, until

# It tells a client what the front has passed on, and the time of its page.
ECHO = """
import http.server, json, os
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(int(open("health").read()) if self.path == "/healthz" else 200)
        self.end_headers()
        self.wfile.write(json.dumps({"target": self.requestline.split()[1], "peer": self.client_address[0],
                                     "page": open("page").read(), "modified": os.stat("page").st_mtime}).encode())
    def log_message(self, *_): pass
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
TARGETS = ["/a%2Fb", "/a%2fb", "/a//b", "/a/../b", "/./a/", "/%41%7e", "/a;b=c", "/a|b^c{d}", "/a?b=%zz;c", "/a?", "/a+b%20c?d+e", "//a"]


def run_as(f: Fleet, who: str, *args: str) -> tuple[int, str]:
    """Repeats a command for as long as its fate is unknown, or it finds no leader."""
    def answer() -> tuple[int, str] | None:
        done = subprocess.run([f.binary, *args, "--identity", f"keys/{who}"], capture_output=True, text=True, env=f.environment("operator"))
        text = done.stdout + done.stderr
        f.note("typed", who=who, args=args, code=done.returncode, text=text)
        lacks_a_leader = done.returncode and args[0] != "doctor" and re.search("majority|no leader", text)
        return None if done.returncode == 5 or lacks_a_leader else (done.returncode, text)
    return f.need("D31", until(answer, PATIENCE, 0.5), f"`{' '.join(args)}` gets no answer")


def apply_as(f: Fleet, who: str, text: str, *flags: str) -> tuple[int, str]:
    key = f.key()
    Path(path := f"images/{key}.yaml").write_text(text)
    return run_as(f, who, "apply", path, "--key", key, *flags)


@scenario(50, hosts=1)
def applies_race(f: Fleet) -> None:
    """Three admins apply what they have planned, at once, while leaders die. Then one applies an old file, and one a file that is half wrong."""
    def file(value: str, name: str = "web") -> str:
        return f"name: {name}\nrun: {{command: ./server, env: {{VALUE: {value}}}}}\n"

    def stored() -> dict:
        return f.get("GetService", service="web")

    def try_to_win(who: str, value: str, version: int, winners: list[str]) -> None:
        if apply_as(f, who, file(value), "--if-version", str(version), "--take-back")[0] == 0:
            winners.append(value)

    admins = ["admin", "ann", "bob"]
    for name in admins[1:]:
        login(f, name, "admin")
    need(apply_as(f, "admin", file("1.10"))[0] == 0, "the first file was refused")
    service = stored()["service"]
    f.fact("D87", len(service["policy"]["wavesPercent"]) == 2 and int(service["policy"].get("bakeMs", 0)), f"the default is {service['policy']}")
    f.fact("D92", service["run"]["env"] == {"VALUE": "1.10"}, f"the value 1.10 became {service['run']['env']}")
    for turn in range(6):
        winners: list[str] = []
        version = stored()["fileVersion"]
        with leader_falls(f):
            time.sleep(random.uniform(0, 1.5))
            for racer in [background(try_to_win, who, f"{who}{turn}", version, winners) for who in admins]:
                racer.join()
        value = stored()["service"]["run"]["env"]["VALUE"]
        f.fact("D93", winners == [value], f"the applies of {winners} at version {version} were confirmed, and the service has {value}")

    need(apply_as(f, "ann", file("old"), "--take-back")[0] == 0, "a file was refused")
    code, text = apply_as(f, "bob", file("new"), "--take-back")
    f.fact("D93", code == 0 and "VALUE" in text, f"`apply` does not name the variable that it changes: {text}")
    with f.outage():
        f.reboot(*f.controllers)
    code, text = apply_as(f, "ann", file("old"))
    f.fact("D93", code and stored()["service"]["run"]["env"]["VALUE"] == "new", f"an old file took back another operator's change: {text}")
    for fault in ["rollout: {waves: [50]}", "run: {command: ./again}", "rolout: {}", "hosts: *nowhere"]:
        code, text = apply_as(f, "admin", file("x", "sound") + "---\n" + file("x", "wrong") + fault + "\n")
        names = [s["service"]["name"] for s in f.get("ListServices")["services"]]
        f.fact("D92", code and names == ["web"], f"a file with `{fault}` left the services {names}: {text}")


@scenario(70, hosts=3)
def what_the_program_sees(f: Fleet) -> None:
    """Clients send odd paths through switches, rollbacks and restarts of agents. The third host is not the service's, and must get none of it."""
    def ship(page: str, health: int = 200) -> tuple[int, dict]:
        os.makedirs(folder := f"images/{page}")
        for name, text in [("server", ECHO), ("page", page), ("health", str(health)), ("private", "private-build" * 3)]:
            Path(folder, name).write_text(text)
        key = f.key()
        return until(lambda: (answer := f.cli("ship", folder, "-s", "web", key=key))[0] in (0, 3) and answer, PATIENCE, 1)

    def client(host: str) -> None:
        last: dict = {}
        for target in itertools.cycle(TARGETS):
            began, seen, error = now(), {}, None
            try:
                with socket.create_connection((f.ip[host], FRONT), timeout=30) as s:
                    s.sendall(f"GET {target} HTTP/1.0\r\nHost: web\r\n\r\n".encode())
                    seen = json.loads(s.makefile("rb").read().partition(b"\r\n\r\n")[2])
            except (OSError, ValueError) as e:
                error = f"{target}: {type(e).__name__}"
            f.note("request", host=host, since=began, v=None, error=error, seen=seen)
            if seen:
                f.fact("D94", seen["target"] == target, f"a client sent {target}, and the program got {seen['target']}")
                f.fact("D94", not seen["peer"].startswith("127."), f"a remote client came from {seen['peer']}")
                f.fact("D91", seen["page"] != "redirects", "a program whose health check gets a 304 was given traffic")
                is_older = last and seen["page"] != last["page"] and seen["modified"] < last["modified"]
                f.fact("D104", not is_older, f"on {host} the page {seen['page']} is older than {last.get('page')}, which it replaced")
                last = seen
            time.sleep(0.05)

    code, text = apply_as(f, "admin", f"""
name: web
hosts: {{name: [h1, h2]}}
run: {{command: [/usr/bin/python3, -S, server], listen: ":{FRONT}", env: {{A: private-variable}}, health: {{http: /healthz, start_timeout: 5s}}}}
rollout: {{waves: [100], bake: 1s, deadline: 60s}}
""")
    need(code == 0, text)
    need(ship("first")[0] == 0, "the first build did not succeed")
    for host in "h1", "h2":
        background(client, host)
    with unrest(Storm(f), f.hosts, f.relays, orders=False):
        for n in range(4):
            code, rollout = ship(f"page{n}")
            if code == 0 and n != 1:
                f.must("P5", "Rollback", service="web", rollout=rollout["id"])
                time.sleep(3)
    f.fact("D91", ship("redirects", 304)[0] == 3, "a build whose health check gets a 304 succeeded")
    f.note("outsiders", hosts=["h3"])
    holders = sh("grep -rlE 'private-(build|variable)' data/h? | cut -d/ -f2 | sort -u").split()
    f.fact("D99", holders == ["h1", "h2"], f"the service's build or variable is on {holders}")


@scenario(60, hosts=2)
def infinite_comparisons(f: Fleet) -> None:
    """An infinity never passes, even one that is lower than any limit, and even where missing data would."""
    value = ["1"]
    f.apply()
    f.settle("first")
    address = prometheus(f, lambda _: value[0])
    f.apply(waves=(50, 100), bake=2, deadline=20, comparisons=[
        {"name": "errors", "prometheus": address, "query": "$build", "max": 1.5, "intervalMs": 1000, "passIfMissing": True}])
    for version, infinity in ("low", "-Inf"), ("high", "+Inf"):
        value[0] = infinity
        f.note("unsound", v=version)
        f.fact("D91", f.ending(f.ship(version)).get("outcome") == "OUTCOME_ROLLED_BACK", f"a comparison passed on {infinity}")


@scenario(45, hosts=2)
def rights_across_a_restore(f: Fleet) -> None:
    """Tokens must say whom they are for, and outlast a fast clock. An admin who enrols after a backup has no rights once it is restored."""
    cold_boots(f)
    f.apply()
    f.settle("first")
    for role in "host", "relay", "store":
        code, text = run_as(f, "admin", "token", "create", "--role", role)
        f.fact("D98", code, f"a token for any {role} was made unasked")
    token = f.order("CreateToken", role="ROLE_ADMIN", ttlMs=3600000)["token"]
    with leader_falls(f):
        for controller in f.controllers:
            f.set_clock(controller, 72)
    code, text = run_as(f, "early", "login", "early", "--token", token)
    f.need("D98", code == 0, f"a token ended because the wall clocks are three days fast: {text}")
    for controller in f.controllers:
        f.set_clock(controller, 0)
    login(f, "before", "admin")

    token = f.order("CreateToken", role="ROLE_BUILDER", ttlMs=3600000)["token"]
    sh(f"timeout 20 {f.binary} builder --name b1 --region east --token {token} --identity keys/b1 --data data/b1 >logs/b1 2>&1; echo exit $? >>logs/b1")
    f.fact("D100", "--trust-committers" in read("logs/b1") and "exit 124" not in read("logs/b1"), f"a builder without --build-user ran: {read('logs/b1')}")

    command(f, "D85", "backup", "fleet.backup")
    login(f, "after", "admin")
    with f.outage():
        f.power_off(*f.controllers)
        for controller in f.controllers:
            f.wipe(controller)
        f.start(*f.controllers)
        time.sleep(6)
        restore(f, "--backup", "fleet.backup")
    for who, may in ("before", True), ("after", False):
        code, text = run_as(f, who, "limits", "set", "--host", "1000")
        f.fact("D85", (code == 0) == may, f"the order of an admin who enrolled {who} the backup exited with {code}: {text}")


@scenario(70, hosts=3)
def status_names_what_is_wrong(f: Fleet) -> None:
    """Programs drain too slowly for the rollouts. A healthy host stays excluded, and one misses a rollback. A new leader says all that too."""
    def is_named(promise: str, pattern: str, *args: str) -> None:
        found = until(lambda: re.search(pattern, " ".join(run_as(f, "admin", *args)[1].split())), 45, 1)
        f.fact(promise, found, f"`{' '.join(args)}` has nothing like {pattern}: {run_as(f, 'admin', *args)[1]}")

    f.run = {"drainMs": 120000, "maxDraining": 2}
    f.apply(rollbackDeadlineMs=8000)
    for n in range(6):
        f.settle(f"v{n}", mode="saver", ms=100000)
    for host in f.hosts:
        few = until(lambda host=host: len(f.processes(host, "program")) == 3, 15)  # type: ignore[misc]
        f.fact("D95", few, f"two programs may drain, and {host} has {len(f.processes(host, 'program'))} in all")
    f.must("P6", "ChangeNode", name="h1", action="ACTION_EXCLUDE")
    with f.cut("h2"):
        f.must("P5", "Rollback", service="app")
        for _ in "old leader", "new leader":
            is_named("D95", "killed", "status", "app")
            for command_line in ["status"], ["doctor"]:
                is_named("D96", "excluded[^.]*h1", *command_line)
                is_named("D96", "missed the rollback[^.]*h2", *command_line)
            with leader_falls(f):
                pass
