#!/usr/bin/env python3
"""Merges the last commits of a real repository again, at a steady rate, and prints how long each took to be healthy on a local fleet.

Bad commits are mixed in, each with a file that does not compile. Nobody mends them, so Fleetwave must find them, and ship around them.
At the end the head is built once more in an empty folder. The exit code is 1 if the hosts had other files, or if any but the bad commits were held.
"""

from __future__ import annotations

import argparse
import json
import math
import os
import random
import shlex
import subprocess
import sys
import time
from pathlib import Path

from local_fleet import SERVICE, Desk, Fleet, add_options, git, running_fleet, wall_time

SUM_OF_FILES = "find -L . -type f | LC_ALL=C sort | xargs sha256sum | sha256sum"


def summary(seconds: list[float]) -> dict[str, float]:
    ordered = sorted(seconds)
    return {f"p{p}": round(ordered[math.ceil(len(ordered) * p / 100) - 1], 1) for p in (50, 90, 99)}


class Branch:
    """Gives each commit the files of a real one, and the bad files that have not been reverted yet."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.bad_files = fleet, list[str]()
        names = {f"GIT_{who}_{what}": text for who in ("AUTHOR", "COMMITTER") for what, text in (("NAME", "Bench"), ("EMAIL", "bench@example.com"))}
        self.environment = {**os.environ, **names, "GIT_DIR": str(fleet.origin), "GIT_INDEX_FILE": str(fleet.folder / "index")}

    def git(self, *args: str, text: str = "") -> str:
        return subprocess.check_output(["git", *args], env=self.environment, input=text, text=True).strip()

    def merge(self, real: str, bad_file: str = "") -> str:
        while True:  # Fleetwave may push a revert meanwhile.
            tip = self.git("for-each-ref", "--format=%(objectname)", "refs/heads/main")
            entries = self.git("ls-tree", tip, "--", *self.bad_files).splitlines() if self.bad_files else []
            if bad_file:
                entries.append(f"100644 blob {self.git('hash-object', '-w', '--stdin', text=')broken(')}\t{bad_file}")
            self.git("read-tree", real)
            self.git("update-index", "--index-info", text="".join(entry + "\n" for entry in entries))
            made = self.git("commit-tree", *(["-p", tip] if tip else []), "-m", f"Add {bad_file}" if bad_file else f"Replay {real}", self.git("write-tree"))
            if subprocess.run(["git", "update-ref", "refs/heads/main", made, tip], env=self.environment, capture_output=True).returncode == 0:
                self.bad_files += [bad_file] if bad_file else []
                return made


def replay(fleet: Fleet, options: argparse.Namespace) -> bool:
    objects = git(options.repository, "rev-parse", "--path-format=absolute", "--git-path", "objects")
    (fleet.origin / "objects/info/alternates").write_text(objects + "\n")
    first, *later = git(options.repository, "rev-list", "--first-parent", "--reverse", f"-{options.commits + 1}", options.head).split()
    branch = Branch(fleet)
    start = branch.merge(first)
    fleet.apply({"build": options.build, "output": options.output, "on_culprit": "revert"}, SUM_OF_FILES)
    first_build_s = int(fleet.await_shipped(start)["build_took_ms"]) / 1000

    chance, merged, bad = random.Random(options.seed), {}, set[str]()
    followed_by_bad = chance.sample(later[:-1], options.bad)
    for real in later:
        time.sleep(chance.expovariate(1 / options.every))
        merged[last := branch.merge(real)] = time.time()
        if real in followed_by_bad:
            bad.add(branch.merge(real, options.bad_file.replace("%", str(len(bad)))))
    fleet.await_commit(last, lambda record: record.get("shipped"), may_fail=True)
    records = fleet.commits(1000)
    builds = [int(result["took_ms"]) / 1000 for record in records.values() for result in record.get("results", [])]
    held = {commit for commit, record in records.items() if record.get("hold") or record.get("reverted_by")}
    live = json.loads(fleet.command("status", SERVICE, "--json"))["services"][0]
    figures = {
        "commits": len(later),
        "bad": len(bad),
        "first_build": first_build_s,
        "builds": len(builds),
        "builder": summary(builds),
        "healthy": summary([wall_time(records[commit]["shipped"]) - at for commit, at in merged.items()]),
    }
    print(json.dumps(figures), flush=True)
    desk = Desk(fleet)
    desk.build(live.get("stable_built_from") or last, options.build)
    right = fleet.answers() == {" ".join(desk.run(f"cd {shlex.quote(options.output)}; {SUM_OF_FILES}").stdout.split())}
    print("the last build is right" if right else "WRONG: the last build differs from a clean one")
    if held != bad:
        print(f"WRONG: {held} were held, and {bad} are bad")
    return right and held == bad


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    parser.add_argument("repository", type=Path)
    parser.add_argument("--build", required=True, help="the build command, which must give the same bytes in any folder")
    parser.add_argument("--output", default="out", help="the folder that it leaves")
    parser.add_argument("--head", default="HEAD", help="the last commit")
    parser.add_argument("--commits", type=int, default=100)
    parser.add_argument("--bad", type=int, default=0, help="how many bad commits are mixed in")
    parser.add_argument("--bad-file", default="bad%.c", help="a path that the build would compile, in which %% stands for a number")
    parser.add_argument("--every", type=float, default=5.8, help="the mean seconds between merges")
    parser.add_argument("--seed", type=int, default=1, help="for the times of the merges")
    options = parser.parse_args()
    with running_fleet(options) as fleet:
        return 0 if replay(fleet, options) else 1


if __name__ == "__main__":
    sys.exit(main())
