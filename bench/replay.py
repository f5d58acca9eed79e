#!/usr/bin/env python3
"""Merges the last commits of a real repository again, at a steady rate, and prints how long each took to be healthy on a local fleet.

At the end the head is built once more in an empty folder. The exit code is 1 if the hosts had other files.
"""

from __future__ import annotations

import argparse
import json
import math
import random
import shlex
import sys
import time
from pathlib import Path

from local_fleet import Desk, Fleet, add_options, git, running_fleet, wall_time

SUM_OF_FILES = "find -L . -type f | LC_ALL=C sort | xargs sha256sum | sha256sum"


def summary(seconds: list[float]) -> dict[str, float]:
    ordered = sorted(seconds)
    return {f"p{p}": round(ordered[math.ceil(len(ordered) * p / 100) - 1], 1) for p in (50, 90, 99)}


def replay(fleet: Fleet, options: argparse.Namespace) -> bool:
    objects = git(options.repository, "rev-parse", "--path-format=absolute", "--git-path", "objects")
    (fleet.origin / "objects/info/alternates").write_text(objects + "\n")
    first, *later = git(options.repository, "rev-list", "--first-parent", "--reverse", f"-{options.commits + 1}", options.head).split()
    fleet.merge(first)
    fleet.apply({"build": options.build, "output": options.output}, SUM_OF_FILES)
    first_build_s = int(fleet.await_shipped(first)["build_took_ms"]) / 1000

    chance, merged = random.Random(options.seed), {}
    for commit in later:
        time.sleep(chance.expovariate(1 / options.every))
        merged[commit] = fleet.merge(commit)
    fleet.await_shipped(later[-1])
    records = fleet.commits(len(later))
    builds = [int(result["took_ms"]) / 1000 for record in records.values() for result in record.get("results", [])]
    figures = {
        "commits": len(later),
        "first_build": first_build_s,
        "builds": len(builds),
        "builder": summary(builds),
        "healthy": summary([wall_time(records[commit]["shipped"]) - at for commit, at in merged.items()]),
    }
    print(json.dumps(figures), flush=True)
    desk = Desk(fleet)
    desk.build(later[-1], options.build)
    right = fleet.answers() == {" ".join(desk.run(f"cd {shlex.quote(options.output)}; {SUM_OF_FILES}").stdout.split())}
    print("the last build is right" if right else "WRONG: the last build differs from a clean one")
    return right


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    parser.add_argument("repository", type=Path)
    parser.add_argument("--build", required=True, help="the build command, which must give the same bytes in any folder")
    parser.add_argument("--output", default="out", help="the folder that it leaves")
    parser.add_argument("--head", default="HEAD", help="the last commit")
    parser.add_argument("--commits", type=int, default=100)
    parser.add_argument("--every", type=float, default=5.8, help="the mean seconds between merges")
    parser.add_argument("--seed", type=int, default=1, help="for the times of the merges")
    options = parser.parse_args()
    with running_fleet(options) as fleet:
        return 0 if replay(fleet, options) else 1


if __name__ == "__main__":
    sys.exit(main())
