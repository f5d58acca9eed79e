"""Says which tests run in which configuration, and packs them into jobs."""
import math
import re
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from costs import UNKNOWN, Cost
from jobs import ROOT, Job

MODULE = "github.com/fleetwave/fleetwave/"
FLEET_CORES = 4  # for a job whose tests start fleets, however many it runs at once
JOB_SECONDS = 240  # A suite is divided into jobs of about this length.
SPARE_CORES = 0.7  # A package gets at least this much more than it keeps busy on average.

# The detector cannot see into the programs that the first three build and drive. The others play each run on one goroutine.
NO_RACE = r"cmd/fleetwave-lab|examples(/search-stack)?|deploy|internal/control/(state|reports|rollout)|internal/lab/explore|test/model"
# In these packages only the tests that match run with the detector. The simulator has no goroutines but those of its racks,
# and those tests play every kind of step and fault on four cores. `make test-slow` runs all of them.
RACE_ONLY = {"internal/lab/sim": "OnAnyNumberOfCores"}
# These cannot import os, so `make test` runs them in the only configuration that there is. It leaves out their long tests.
PURE = r"internal/control/(state|rollout)"
# A package whose tests have none of this runs as root only with the race detector, and otherwise in `make test`.
DEPENDS_ON_CONFIGURATION = r"Gete?uid|exec\.Command|testing\.Short|t\.Skip|devtest\.|supervisortest\.|oidctest\.|unix\.|go:build"
ABOUT_DISKS = r"internal/(distribution/(artifact|cache|store)|control/consensus|support/atomicfile|host/volume)"
# Each test of these starts a fleet, so they are divided into jobs. The number says how many run at once in a job.
DIVIDED = {"cmd/fleetwave": 6, "cmd/fleetwave-lab": 1, "examples": 3, "deploy": 3, "internal/lab/breakin": 3}
# These scenarios of the lab leave a revert only a few seconds to spare.
NEED_MORE_CORES = r"TestOnlyTheBadCommitIsBlamedAmidIncidents|TestACulpritIsNamedAmongBuildsThatCIPublishesOutOfOrder"


@dataclass
class Suite:
    """Tests that one command can run in any combination."""
    part: str
    prefix: str  # of its tests' names, after the part
    tests: list[str]  # or the one name "", if it cannot be divided
    command: Callable[[list[str]], list[str]]
    cores: int | None = FLEET_CORES  # With None, they follow from its cost.
    at_once: int = 1
    on_disk: bool = False
    isolated: bool = True
    may_skip: bool = False

    def name(self, test: str = "") -> str:
        return "/".join(filter(None, [self.part, self.prefix, test]))

    def jobs(self, costs: dict[str, Cost], wanted: Callable[[str], bool]) -> Iterator[Job]:
        """Tests of a like length share a job, so that its cores do not idle while the last of them ends."""
        times = {test: costs.get(self.name(test), UNKNOWN).seconds for test in self.tests if wanted(self.name(test))}
        left = sorted(times, key=lambda test: -times[test])
        while left:
            lanes, tests = [0.0] * self.at_once, list[str]()
            limit = max(times[left[0]], JOB_SECONDS)
            for test in list(left):
                if min(lanes) + times[test] <= limit:
                    lanes[lanes.index(min(lanes))] += times[test]
                    tests.append(test)
                    left.remove(test)
            name = self.name(tests[0]) + (f" and {len(tests) - 1} more" if tests[1:] else "")
            if self.cores:
                cores = min(self.cores, max(2, math.ceil(self.cores * len(tests) / self.at_once)))
            else:
                cores = min(FLEET_CORES, max(2, math.ceil(costs.get(name, UNKNOWN).busy_cores + SPARE_CORES)))
            yield Job(self.part, name, [self.name(test) for test in tests], self.command(tests), cores, max(lanes),
                      self.on_disk, self.isolated, self.may_skip)


def lines(*command: str) -> list[str]:
    return subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()


def make_variable(name: str) -> str:
    return lines("make", "-s", "--eval", f"print: ; @echo '$({name})'", "print")[0]


def fixed(*command: str) -> Callable[[list[str]], list[str]]:
    return lambda _: list(command)


def go_test(package: str, race: bool, at_once: int, pattern: str = "") -> list[str]:
    return ["env", f"CGO_ENABLED={int(race)}", "go", "test", *["-race"] * race, "-json", "-count=1", "-vet=off", "-timeout=30m",
            f"-parallel={at_once}", "-artifacts", "-outputdir={logs}", f"-run={pattern}", f"./{package}"]


def any_of(names: list[str]) -> str:
    return f"^({'|'.join(map(re.escape, names))})$"


def divided_suites(part: str, package: str) -> Iterator[Suite]:
    race = part == "race"
    at_once = math.ceil(DIVIDED[package] * (0.5 if race else 1))
    tests = [name for name in lines("go", "test", "-vet=off", "-list", ".", f"./{package}") if re.match("Test|Example|Fuzz", name)]
    if "TestScripts" in tests:
        tests.remove("TestScripts")
        scripts = [path.stem for path in sorted((ROOT / package / "testdata").glob("*.txtar"))]
        yield Suite(part, f"{package}/TestScripts", scripts, lambda some: go_test(package, race, at_once, f"^TestScripts$/{any_of(some)}"),
                    at_once=at_once, may_skip=race)
    for hungry in False, True:
        yield Suite(part, package, [test for test in tests if bool(re.fullmatch(NEED_MORE_CORES, test)) == hungry],
                    lambda some: go_test(package, race, at_once, any_of(some)), FLEET_CORES + 2 * hungry, at_once, may_skip=race)


def go_suites() -> Iterator[Suite]:
    long_tests, long_packages = make_variable("LONG_TESTS"), make_variable("LONG_PACKAGES")
    for line in lines("go", "list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}", "./..."):
        package = line.removeprefix(MODULE)
        source = "".join(path.read_text() for path in (ROOT / package).glob("*_test.go"))
        race, on_disk = not re.fullmatch(NO_RACE, package), bool(re.fullmatch(ABOUT_DISKS, package))
        varies = bool(re.search(DEPENDS_ON_CONFIGURATION, source))
        long = bool(re.search(f"({long_packages})$", line) or re.search(long_tests, source))
        root = varies or long or not race
        for part in ["root"] * root + ["race"] * race:
            if package in DIVIDED:
                yield from divided_suites(part, package)
                continue
            pattern = long_tests if re.fullmatch(PURE, package) else RACE_ONLY.get(package, "") if part == "race" else ""
            yield Suite(part, package, [""], fixed(*go_test(package, part == "race", 5, pattern)), cores=None,
                        on_disk=on_disk, may_skip=part == "race" and root)


def outside(check: str, *flags: str) -> Callable[[list[str]], list[str]]:
    """The records and logs of a check that fails are kept."""
    keep = '"$@" --keep /tmp/check || { cd /tmp/check && cp -r --parents */logs */record.jsonl "$0"; exit 1; }'
    return lambda some: ["sh", "-c", keep, "{logs}", f"test/check/{check}/run.py", "bin/fleetwave", "--ci",
                         "--previous", "bin/previous/fleetwave", *flags, "--only", *some]


def outside_suites() -> Iterator[Suite]:
    threads = {name: int(count) for name, count in map(str.split, lines("test/check/fleet/run.py", "-", "--ci", "--list"))}
    for least, most, cores, at_once in (0, 330, FLEET_CORES, 5), (330, 1000, FLEET_CORES, 2), (1000, math.inf, 3 * FLEET_CORES, 1):
        names = [name for name, count in threads.items() if least < count <= most]
        yield Suite("check-fleet", "", names, outside("fleet", "--threads", "10000", "--jobs", str(at_once)), cores, at_once)
    yield Suite("check-trains", "", lines("test/check/trains/run.py", "-", "--ci", "--list"), outside("trains", "--jobs", "6"), at_once=6)


def suites(as_nobody: Path) -> Iterator[Suite]:
    yield Suite("lint", "", [""], fixed("make", "lint", "breaking"), isolated=False)
    yield Suite("demo", "", [""], fixed("make", "--assume-old", "build", "demo"))
    # `make test` is the command that the README gives.
    for target in "test", "test-slow":
        command = fixed(str(as_nobody), "make", "-s", target, "TESTFLAGS=-count=1 -json")
        yield Suite("nobody", f"make {target}", [""], command, 6, may_skip=True)
    bugs = sorted(page.parent.name for page in (ROOT / "test/knownbugs").glob("*/README.md") if "Reproduces: outside CI" not in page.read_text())
    yield Suite("known-bugs", "", bugs, lambda some: ["test/knownbugs/run", "--built", "--jobs", "4", "--logs", "{logs}", *some], at_once=4)
    yield from go_suites()
    yield from outside_suites()
