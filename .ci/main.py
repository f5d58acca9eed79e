"""Compiles everything, runs the plan's jobs, and prints each part's time. Start it with .ci/run."""
import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import costs
import jobs
import plan
import report

LOGS = jobs.ROOT / "out/ci"
COSTS = jobs.ROOT / ".ci/costs.tsv"  # A run leaves a newer one among its logs.


def elapsed() -> str:
    return "{}:{:02}".format(*divmod(int(time.time()) - int(os.environ["CI_BEGAN"]), 60))


def prepare(steps: list[str], scratch: Path) -> None:
    """Runs steps of .ci/prepare side by side, and exits if one fails."""
    def run(step: str) -> None:
        done = subprocess.run([".ci/prepare", step, scratch], cwd=jobs.ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if done.returncode:
            sys.exit(f"{done.stdout}\nfailed: .ci/prepare {step}")
        print(f"{elapsed()} prepared {step}", flush=True)

    with ThreadPoolExecutor() as pool:
        list(pool.map(run, steps))


def run(queue: list[jobs.Job], known: dict[str, costs.Cost], scratch: Path) -> int:
    counts: dict[str, Counter[str]] = defaultdict(Counter)  # by part
    failures: list[str] = []
    for result in jobs.run_all(queue, LOGS, scratch):
        job, found = result.job, report.read(result)
        busy = result.processor_seconds / result.seconds
        print(f"{elapsed()} {'FAIL' if found.explanation else 'ok  '} {job.name}: {result.seconds:.0f} s, "
              f"using {busy:.1f} of {len(result.cores)} cores", flush=True)
        counts[job.part].update(found.counts, jobs=1, core_seconds=round(result.seconds * len(result.cores)), seconds=round(result.seconds))
        if found.explanation:
            failures += [f"==== What failed in {job.name}. Its logs are in {result.logs}", *found.explanation]
            (result.logs / "failure").write_text("\n".join(found.explanation) + "\n")
        else:
            known |= {name: costs.Cost(seconds, busy) for name, seconds in found.seconds.items()}
            shutil.rmtree(result.logs)
    costs.write(LOGS / COSTS.name, known)

    print(f"\n{'part':14}{'jobs':>6}{'seconds':>9}{'core-seconds':>14}{'passed':>8}{'failed':>8}")
    for part, c in sorted(counts.items()):
        print(f"{part:14}{c['jobs']:6}{c['seconds']:9}{c['core_seconds']:14}{c['pass']:8}{c['fail']:8}")
    total = sum(counts.values(), Counter[str]())
    print(f"The whole run took {elapsed()} on {len(os.sched_getaffinity(0))} cores.", *failures, sep="\n")
    print(f"{total['pass']} passed, {total['fail']} failed, {total['skip']} skipped")
    return 1 if failures else 0


def main(options: argparse.Namespace, scratch: Path) -> int:
    def wanted(name: str) -> bool:
        return not options.patterns or any(re.search(pattern, name) for pattern in options.patterns)

    scratch.chmod(0o755)
    go_folders = plan.lines("go", "env", "GOCACHE", "GOMODCACHE", "GOROOT")
    os.environ.update(CGO_ENABLED="0", GOFLAGS=plan.make_variable("GOFLAGS"), KEEP_VISIBLE=":".join([str(jobs.ROOT), str(scratch), *go_folders]))
    if not options.patterns and not options.list:
        prepare(["tools", "programs", "previous", "race", "nobody"], scratch)
    known = costs.read(COSTS)
    suites = list(plan.suites(scratch / "as-nobody"))
    names = {suite.name(test) for suite in suites for test in suite.tests}
    queue = [job for suite in suites for job in suite.jobs(known, wanted)] * options.repeat
    if options.list:
        print(*sorted(filter(wanted, names)), sep="\n")
        return 0
    if not queue:
        sys.exit("no test has such a name: see .ci/run --list")
    if options.patterns:
        prepare(["tools", "programs", "previous", *{job.part for job in queue} & {"race", "nobody"}], scratch)
    shutil.rmtree(LOGS, ignore_errors=True)
    return run(queue, {name: cost for name, cost in known.items() if name in names}, scratch)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog=".ci/run")
    parser.add_argument("patterns", nargs="*", metavar="PATTERN", help="run only the tests whose names match one of these regular expressions")
    parser.add_argument("--repeat", type=int, default=1, metavar="N", help="run each job so many times")
    parser.add_argument("--list", action="store_true", help="print the tests' names")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="ci-", ignore_cleanup_errors=True) as folder:
        sys.exit(main(arguments, Path(folder)))
