#!/usr/bin/env python3
"""Runs many idle services on one host, and prints what its agent and their supervisors use. The programs are not counted.

Each is examples/hello, with a front and the default health check. The memory is what no other process shares, and leaves out the binary.
"""

from __future__ import annotations

import argparse
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_fleet import Fleet, add_options, running_fleet

HOST = "us-east-1"
FIRST_PORT = 8800


def processes(fleet: Fleet, words: str) -> list[Path]:
    """Returns the folders in /proc of the host's processes that were started with these words."""
    found = []
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            line = (folder / "cmdline").read_text().replace("\0", " ")
        except OSError:
            continue
        if words in line and str(fleet.folder) in line and HOST in line:
            found.append(folder)
    return found


def total(folders: list[Path], field: str) -> int:
    lines = [line.split() for folder in folders for line in (folder / "status").read_text().splitlines()]
    return sum(int(line[1]) for line in lines if line[0] == field + ":")


def processor_seconds(folders: list[Path]) -> float:
    return sum(int(stat.read_text().split()[0]) for folder in folders for stat in folder.glob("task/*/schedstat")) / 1e9


def ship_services(fleet: Fleet, count: int) -> None:
    build, source = fleet.folder / "build", Path(__file__).resolve().parents[2] / "examples/hello/main.go"
    subprocess.run(["go", "build", "-o", str(build / "hello"), str(source)], env={**os.environ, "CGO_ENABLED": "0"}, check=True)
    names = [f"idle-{i}" for i in range(count)]
    runs = [{"command": "./hello", "listen": f":{FIRST_PORT + i}", "health": {"http": "/healthz"}} for i in range(count)]
    services = [{"name": name, "hosts": {"region": "us-east"}, "run": run, "rollout": {"bake": "0s"}} for name, run in zip(names, runs, strict=True)]
    file = fleet.folder / "services.yaml"
    file.write_text(json.dumps(services))
    fleet.command("apply", str(file))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda name: fleet.command("ship", str(build), f"--service={name}"), names))


def measure(fleet: Fleet, options: argparse.Namespace) -> None:
    ship_services(fleet, options.services)
    time.sleep(options.settle)
    agent, supervisors = processes(fleet, "fleetwave agent "), processes(fleet, "fleetwave supervisor serve ")
    assert len(supervisors) == options.services, f"there are {len(supervisors)} supervisors"
    parts = {"agent": agent, "supervisors": supervisors, "host": agent + supervisors}
    before = {name: processor_seconds(folders) for name, folders in parts.items()}
    time.sleep(options.seconds)
    for name, folders in parts.items():
        cores = (processor_seconds(folders) - before[name]) / options.seconds
        used = {"threads": total(folders, "Threads"), "mb": round(total(folders, "RssAnon") * 1024 / 1e6), "cores": round(cores, 4)}
        print(json.dumps({"part": name, **used}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    parser.set_defaults(builders=0)
    parser.add_argument("--services", type=int, default=50)
    parser.add_argument("--settle", type=float, default=70, help="how many seconds after the last rollout the host counts as idle")
    parser.add_argument("--seconds", type=float, default=20, help="how long the idle host is watched")
    options = parser.parse_args()
    with running_fleet(options) as fleet:
        measure(fleet, options)


if __name__ == "__main__":
    main()
