#!/usr/bin/env python3
"""Prints the slowest of three runs of each command that only reads, in milliseconds. It runs the `fleetwave` on the PATH, within `swell`:

    fleetwave-lab swell --stand-ins --hosts 120000 --services 10 --phases commits -- test/bench/commands.py
"""

from __future__ import annotations

import json
import subprocess
import time


def fleetwave(command: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["fleetwave", *command.split()], capture_output=True, text=True, timeout=60)


def milliseconds(command: str) -> str:
    took = []
    for _ in range(3):
        began = time.monotonic()
        ran = fleetwave(command)
        took.append(time.monotonic() - began)
    return f"{1000 * max(took):.0f}" + (f"(exit {ran.returncode})" if ran.returncode else "")


def main() -> None:
    commit = json.loads(fleetwave("commits small0 --json").stdout)["commits"][-1]["id"]
    commands = ["status", "status search", "events", "where " + commit, "report", "history search", "hosts", "endpoints search", "doctor"]
    print("milliseconds:", *(f"{command.removesuffix(' ' + commit).replace(' ', '-')}={milliseconds(command)}" for command in commands))


if __name__ == "__main__":
    main()
