#!/usr/bin/env python3
"""Plays large fleets with `fleetwave-lab swell`, side by side, and prints each one's main figures on one line.

All together need 32 cores and 64 GB. A fleet that runs out of time prints the figures that it has.
"""

from __future__ import annotations

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FLEETS = {
    "million": "--hosts=1000000 --phases=idle,leader,missing",
    "services": "--hosts=40000 --services=5000 --phases=commits,idle",
    "everywhere": "--hosts=120000 --everywhere=10 --phases=everywhere,idle,leader",
    "commands": f"--hosts=120000 --services=10 --phases=commits -- {Path(__file__).with_name('commands.py')}",
}
# The short name of each figure, by words of its description.
FIGURES = {
    "from accepted to succeeded": "rollout",
    "times as long as one": "ten/one",
    "first commit to be live": "first",
    "live in a service: the median": "median",
    "the slowest\n": "slowest",
    "rollbacks to be committed": "rollback",
    "slowest wait for `fleetwave status`": "status",
    "slowest wait for the dashboard": "overview",
    "cores that the leader": "cores",
    "Mbit/s that it": "Mbit/s",
    "longer than an undisturbed": "lost",
    "all named by a success": "named",
    "rolled back at the deadline": "refused",
    "those too, is back": "back",
}


def summary(output: str) -> str:
    words = []
    for line in output.splitlines(keepends=True):
        if phase := re.fullmatch(r"(\w[\w ]*) \(([\d.]+) s\)\n", line):
            words.append(f"| {phase[1]} {phase[2]} s")
        elif line.startswith("milliseconds:"):
            words.append(line.strip())
        elif figure := re.match(r" +(-?[\d.e+]+)  ", line):
            words += [f"{name}={figure[1]}" for text, name in FIGURES.items() if text in line]
    megabytes = map(int, re.findall(r"busiest controller [^;]*, (\d+) MB", output))
    ending = output.partition("Every answer was right, but")[2] or output.splitlines()[-1]
    return " ".join([*words, f"| controller {max(megabytes, default=0)} MB |", " ".join(ending.split())[-250:]])


def play(name: str, options: argparse.Namespace) -> bool:
    lab = [str(options.bin / "fleetwave-lab"), "swell", "--stand-ins", "--watchers=100", "--data=/dev/shm", f"--out=out/{name}", *FLEETS[name].split()]
    environment = {**os.environ, "PATH": f"{options.bin.resolve()}:{os.environ['PATH']}"}
    ran = subprocess.run(["timeout", str(options.seconds), *lab], env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    Path(f"out/{name}.txt").write_text(ran.stdout)
    print(name, summary(ran.stdout), flush=True)
    return ran.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=Path, help="the folder with the binaries")
    parser.add_argument("--fleets", nargs="+", choices=FLEETS, default=list(FLEETS))
    parser.add_argument("--seconds", type=int, default=600, help="when a fleet is stopped")
    options = parser.parse_args()
    Path("out").mkdir(exist_ok=True)
    with ThreadPoolExecutor() as pool:
        return 0 if all(list(pool.map(lambda name: play(name, options), options.fleets))) else 1


if __name__ == "__main__":
    sys.exit(main())
