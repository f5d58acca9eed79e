"""Tests a fleetwave binary from outside. Exits with 1 on a violation, and with 2 if the harness itself failed."""
import argparse
import os
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from harness import catalog, play
from harness.catalog import Options, Scenario, Suite
from harness.report import Report
from harness.system import sh


def parser() -> argparse.ArgumentParser:
    cores = min(12, len(os.sched_getaffinity(0)))
    p = argparse.ArgumentParser(description=__doc__, epilog="The scenarios are: " + ", ".join(sorted(catalog.ALL)))
    p.add_argument("binary", type=Path)
    p.add_argument("--only", nargs="+", default=[], metavar="NAME", help="play these scenarios, or whole suites: " + ", ".join(catalog.SUITES))
    p.add_argument("--ci", action="store_true", help="play the scenarios that in-ci.txt names")
    p.add_argument("--bugs", nargs="*", metavar="ID", help="play the scenarios of these open bugs, or of all, and expect them to fail")
    p.add_argument("--seed", type=int, nargs="+", default=[1], help="`mixed`, or each scenario of --only, is played once for each")
    p.add_argument("--minutes", type=float, default=Options.minutes, help="how long `mixed` lasts; 45 at most")
    p.add_argument("--full", action="store_true", help="wait out the promised 10 and 30 minutes")
    p.add_argument("--control", action="store_true", help="leave out the one step that makes a scenario hard, so that it must pass")
    p.add_argument("--previous", type=Path, metavar="BINARY", help="the previous version's fleetwave, for the scenarios that upgrade from it")
    p.add_argument("--threads", type=int, default=max(1900, 250 * cores), help="about how many threads may exist at once; a fleet has about 250")
    p.add_argument("--keep", type=Path, metavar="FOLDER", help="keep all records and logs in this new folder")
    return p


def chosen(args: argparse.Namespace, of_bugs: list[str]) -> list[Scenario]:
    names = args.only + of_bugs + catalog.names_in(catalog.ROOT / "in-ci.txt") * args.ci
    if unknown := set(names) - {*catalog.ALL, *catalog.SUITES}:
        parser().error(f"there is no scenario {' '.join(sorted(unknown))}")
    if not names and args.bugs is None:
        names = catalog.SUITES
    scenarios = [s for s in catalog.ALL.values() if s.name in names or s.suite.name in names]
    left_out = [s.name for s in scenarios if s.size.get("previous") and not args.previous and not args.control]
    if named := set(left_out) & set(names):
        parser().error(f"--previous is needed for {' '.join(sorted(named))}")
    if left_out:
        print("Left out, because they need --previous: " + " ".join(left_out))
    return [s for s in scenarios if s.name not in left_out]


def make_tools(suite: Suite, folder: Path, args: argparse.Namespace) -> None:
    folder.mkdir()
    shutil.copy(args.binary, folder / "fleetwave")
    if args.previous:
        shutil.copy(args.previous, folder / "previous")
        shutil.copy(args.binary.with_name("fleetwave-migrate"), folder)
    sh(suite.tools, cwd=folder, env={**os.environ, "SOURCES": str(catalog.ROOT / suite.name)})


def runs_of(scenario: Scenario, work: Path, args: argparse.Namespace) -> list[play.Run]:
    seeds = args.seed if args.only or scenario.name == "mixed" else args.seed[:1]
    return [play.Run(scenario, Options(seed, args.minutes, args.full, args.control),
                     work / scenario.suite.name / (scenario.name + f"-{seed}" * (len(seeds) > 1))) for seed in seeds]


def check(args: argparse.Namespace) -> int:
    bugs = {} if args.bugs is None else {name: bug for name, bug in catalog.known_bugs().items() if bug.id in (args.bugs or [bug.id])}
    scenarios = chosen(args, list(bugs))
    work = (args.keep or Path(tempfile.mkdtemp(prefix="check-"))).absolute()
    work.mkdir(parents=True, exist_ok=not args.keep)
    work.chmod(0o755)  # for programs that have a user of their own
    for suite in {s.suite for s in scenarios}:
        make_tools(suite, work / suite.name, args)
    tools, report = list(work.glob("*/*")), Report(bugs)
    for run, result, took in play.play_all([run for s in scenarios for run in runs_of(s, work, args)], args.threads):
        if not report.add(run, result, took) and not args.keep:
            shutil.rmtree(run.folder, ignore_errors=True)
    if args.keep or report.failed or report.broken:
        print(f"The records and logs are in {work}")
        for tool in tools:
            tool.unlink()
    else:
        shutil.rmtree(work)
    return report.finish(args.seed)


def main() -> int:
    catalog.load()
    if sys.argv[1:2] == [play.INSIDE]:
        play.inside(*sys.argv[2:])
    try:
        return check(parser().parse_args())
    except Exception as error:
        traceback.print_exc()
        print(f"ERROR: the harness failed: {error!r}")
        return 2
