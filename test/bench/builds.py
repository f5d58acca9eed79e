#!/usr/bin/env python3
"""Ships the commits of generated projects through a local fleet, and compares the builder's time with that of a kept work tree.

After each commit every host is asked what its program prints. The exit code is 1 if a build was wrong, and 2 if --target was missed.
"""

from __future__ import annotations

import argparse
import json
import random
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass, replace

from local_fleet import Desk, Fleet, add_options, git, running_fleet, wall_time
from projects import PROJECTS, C, Files, Project, Version

DIE_IF_TOLD = """if grep -q killed SERIAL; then
  git ls-files --others -z | xargs -0 -r -n 100 sh -c 'for file; do [ -L "$file" ] || [ ! -f "$file" ] || : > "$file" || true; done' sh
  kill -s KILL $$
fi"""


@dataclass(frozen=True)
class Commit:
    id: str
    # It is shipped beside the program, so that no two commits have the same build.
    serial: int
    version: Version
    files: Files


class Benchmark:
    def __init__(self, fleet: Fleet, project: Project, options: argparse.Namespace) -> None:
        self.fleet, self.project, self.options = fleet, project, options
        self.command = f"mkdir -p out\n{project.build_command()}\n{DIE_IF_TOLD}\ncp SERIAL out"
        self.desk = Desk(fleet)
        fleet.cleanup.callback(self.desk.run, project.stop_command())
        self.serial = 0
        self.head = Commit("", 0, project.first_version(), {})
        self.wrong: list[str] = []

    def commit(self, version: Version) -> str:
        """Commits a version on top of the head, but does not move the branch."""
        self.serial += 1
        parent, ref = self.head, f"refs/generated/{self.serial}"
        files = {**self.project.files(version), "SERIAL": "killed" if version.killed else f"{self.serial}\n", ".gitignore": "out\nobj\ntarget\nCargo.lock\n"}
        importer = ["git", "-C", str(self.fleet.origin), "-c", "pack.compression=1", "fast-import", "--quiet", "--depth=0"]
        with subprocess.Popen(importer, stdin=subprocess.PIPE, text=True) as process:
            stream = process.stdin
            assert stream
            stream.write(f"commit {ref}\ncommitter Bench <bench@example.com> {1_800_000_000 + self.serial} +0000\ndata 4\nEdit\n")
            stream.write(f"from {parent.id}\n" if parent.id else "")
            stream.writelines(f"D {path}\n" for path in parent.files if path not in files)
            changed = [(path, text) for path, text in files.items() if parent.files.get(path) != text]
            for group in (changed, [] if parent.id else self.project.unrelated_files()):
                stream.writelines(f"M 644 inline {path}\ndata {len(text)}\n{text}\n" for path, text in group)
        self.head = Commit(git(self.fleet.origin, "rev-parse", ref), self.serial, version, files)
        return self.head.id

    def merge(self, version: Version) -> float:
        """Returns when the branch moved."""
        return self.fleet.merge(self.commit(version))

    def check(self, case: str, merged: float) -> dict[str, float]:
        """Waits until the head is live, checks every host's answer, and returns the times."""
        record = self.fleet.await_shipped(self.head.id)
        times = {"builder": int(record["build_took_ms"]) / 1000, "healthy": wall_time(record["shipped"]) - merged}
        right = {f"{self.head.serial} {self.head.version.answer()}"}
        verdict = "right"
        if (said := self.fleet.answers()) != right:
            self.wrong.append(case)
            verdict = f"WRONG: hosts say {said}, and not {right}"
        print(f"{case:24} builder {times['builder']:6.2f} s   healthy {times['healthy']:6.2f} s   {verdict}", flush=True)
        return times

    def ship(self, case: str, version: Version) -> dict[str, float]:
        time.sleep(random.random())  # Otherwise merges would keep step with the builders' polls.
        return self.check(case, self.merge(version))

    def start(self) -> None:
        """Gives the desk and every builder a first build."""
        self.fleet.let_only_one_work(0)
        merged = self.merge(self.head.version)
        self.fleet.apply({"build": self.command, "output": "out", "paths": self.project.paths}, "cat SERIAL; " + self.project.run_command)
        self.check("first", merged)
        for builder in range(1, self.options.builders):
            self.fleet.let_only_one_work(builder)
            self.ship("next builder", self.head.version)
        self.desk.build(self.head.id, self.command)

    def time_edits(self) -> list[dict[str, float]]:
        """Ships edits of one file each, with the builders taking turns."""
        rows, every = [], self.options.common_every
        for i in range(self.options.commits):
            self.fleet.let_only_one_work(i)
            v = self.head.version
            if every and i % every == 0:
                times = self.ship("common constant", replace(v, common=v.common + 1))
            else:
                times = self.ship("edit", v.with_edit(7 * i + 1))
            rows.append({**times, "floor": self.desk.build(self.head.id, self.command)})
        return rows

    def time_old_base(self) -> float:
        """Returns the builder's time for the files that a probe has: those of a base that is many commits old, with one edit."""
        base = self.head.version
        for i in range(self.options.old_base):
            self.commit(replace(self.head.version.with_edit(3 * i), common=base.common + 1 + i // 25))
        self.check("many commits", self.fleet.merge(self.head.id))
        self.fleet.let_only_one_work(self.options.commits)
        return self.ship("edit on an old base", replace(base, units=(*base.units[:-1], 9999)))["builder"]

    def play_hazards(self, build_s: float) -> float:
        """Ships the changes that a reused tree gets wrong. Returns the seconds from merge to healthy of the fix after a broken commit."""
        before = self.head.version
        self.ship("common constant", replace(before, common=100))
        self.ship("revert", before)
        self.ship("added file", replace(before, extras={**before.extras, "d": 4000}))
        self.ship("revert of an added file", before)
        self.ship("deleted file", replace(before, extras={"a": 1, "b": 20}))
        self.ship("renamed file", replace(before, extras={"a": 1, "e": 20}))
        self.ship("build file", replace(self.head.version, option=2))
        self.ship("untracked input", replace(self.head.version, untracked=2))
        if isinstance(self.project, C):
            self.ship("header that hides one", replace(self.head.version, hiding=7))
            self.ship("and is gone again", replace(self.head.version, hiding=None))

        fork, sound = self.head, self.head.version
        self.merge(replace(sound.with_edit(1), broken=True, extras={**sound.extras, "f": 50000}))
        self.fleet.await_commit(self.head.id, lambda record: record.get("results"))
        fix = self.ship("after a failure", sound)
        self.merge(replace(sound.with_edit(3), killed=True))
        self.fleet.await_commit(self.head.id, lambda record: record.get("results"))
        self.ship("after a kill", sound.with_edit(3).with_edit(4))
        self.ship("to be dropped", replace(sound, extras={**sound.extras, "f": 50000}))
        self.head = fork
        self.check("out of order", self.fleet.force_push(self.commit(sound.with_edit(2))))

        for i in range(6):  # These are built side by side and out of order, and some are stopped halfway.
            time.sleep(min(build_s / 3, 2))
            merged = self.merge(replace(self.head.version.with_edit(i), common=200 + i // 3))
        self.check("burst", merged)
        self.ship("after a burst", self.head.version)
        return fix["healthy"]

    def run(self) -> dict[str, float]:
        self.start()
        rows = self.time_edits()
        figures = {name: statistics.median(row[name] for row in rows) for name in rows[0]}
        figures["builder_mean"] = statistics.mean(row["builder"] for row in rows)
        figures["ratio"] = figures["builder"] / figures["floor"]
        if self.options.old_base:
            figures["old_base"] = self.time_old_base()
        self.fleet.let_only_one_work(None)
        if not self.options.no_hazards:
            figures["fix_healthy"] = self.play_hazards(figures["builder"])
        return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    parser.add_argument("--kinds", default="c,go", help="any of " + ",".join(PROJECTS))
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size of each project")
    parser.add_argument("--commits", type=int, default=5, help="how many edits are timed")
    parser.add_argument("--common-every", type=int, metavar="N", help="one timed commit in N changes what every file depends on")
    parser.add_argument("--no-cache", action="store_true", help="leave out ccache and sccache")
    parser.add_argument("--no-hazards", action="store_true", help="only time the edits")
    parser.add_argument("--old-base", type=int, metavar="N", help="also time an edit of the files as they were N commits before")
    parser.add_argument("--target", type=float, nargs=2, metavar=("RATIO", "SECONDS"), help="the builder may take RATIO x floor + SECONDS")
    options = parser.parse_args()
    kinds = options.kinds.split(",")
    if not set(kinds) <= set(PROJECTS) or min(options.commits, options.builders) < 1:
        parser.error("give at least one commit and one builder, and only these kinds: " + ",".join(PROJECTS))

    wrong = missed = False
    for kind in kinds:
        with running_fleet(options) as fleet:
            benchmark = Benchmark(fleet, PROJECTS[kind](options.scale, not options.no_cache), options)
            figures = benchmark.run()
        print(json.dumps({"kind": kind, **{name: round(value, 2) for name, value in figures.items()}, "wrong": benchmark.wrong}), flush=True)
        wrong = wrong or bool(benchmark.wrong)
        if options.target:
            ratio, seconds = options.target
            missed = missed or figures["builder"] > ratio * figures["floor"] + seconds
    return 1 if wrong else 2 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
