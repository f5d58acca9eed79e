#!/usr/bin/env python3
"""Tests a fleetwave binary's features together, from outside. Exits with 1 on a violation, and with 2 if the harness itself failed."""
import argparse
import concurrent.futures
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import traceback

HERE = os.path.dirname(os.path.abspath(__file__))
sys.dont_write_bytecode = True
sys.path += [os.path.dirname(HERE), f"{os.path.dirname(HERE)}/trains"]

import day  # noqa: E402
import lies  # noqa: E402
import people  # noqa: E402
import rules  # noqa: E402
import stack  # noqa: E402
from record import Record, load  # noqa: E402


def inside(options: argparse.Namespace) -> None:
    """Plays one seed, in its own namespaces."""
    def fail(error: BaseException | None) -> None:
        traceback.print_exception(error)
        os._exit(2)

    threading.excepthook = lambda thread: fail(thread.exc_value)
    try:
        day.play(stack.Stack(options.binary), options.seed[0], options.storms, options.only)
    except Exception as error:
        fail(error)
    os._exit(0)


def play(seed: int, work: str, options: argparse.Namespace) -> str:
    """Returns what went wrong with the harness, if anything. No seed is ever played twice."""
    os.mkdir(folder := f"{work}/{seed}")
    command = ["unshare", "--pid", "--kill-child", "--mount-proc", "--net", "sh", "-c", '"$@"; exit', "reaper", sys.executable,
               f"{HERE}/run.py", f"{work}/fleetwave", "--inside", "--seed", str(seed), "--storms", str(options.storms), "--only", *options.only]
    try:
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=300 + 400 * options.storms)
    except subprocess.TimeoutExpired:
        return "it did not finish"
    return done.stderr.strip()[-900:] or f"exit {done.returncode}" if done.returncode else ""


def report(folder: str, trouble: str) -> int:
    """Judges one record, and returns its exit code."""
    events = load(f"{folder}/record.jsonl")
    if not any(e["k"] == "begun" for e in events):
        print(f"ERROR {folder}: the stack was not set up: {trouble}")
        return 2
    record = Record(events)
    findings, (missed, told) = rules.judge(record), lies.missed(events)
    trouble = trouble or f"the judge missed: {missed}" * bool(missed)
    print(f"{'FAIL' if findings else 'ERROR' if trouble else 'ok'} {folder}: {record.totals()}; {told - len(missed)} of {told} lies were caught")
    for line in [f"saw       {e['what']}" for e in record.of["saw"]] + [f"VIOLATION {f.promise} {f.what}" for f in findings[:20]]:
        print("    " + line)
    print(f"    HARNESS ERROR {trouble}\n" * bool(trouble), end="", flush=True)
    return 1 if findings else 2 if trouble else 0


def main(options: argparse.Namespace) -> int:
    if options.judge:
        codes = [report(folder, "") for folder in options.judge]
    else:
        work = os.path.abspath(options.keep or tempfile.mkdtemp(prefix="stack-check-"))
        os.makedirs(work, exist_ok=True)
        shutil.copy(options.binary, f"{work}/fleetwave")
        subprocess.run(["cc", "-O2", "-pthread", "-o", f"{work}/prog", f"{HERE}/prog.c"], check=True)
        with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
            runs = {pool.submit(play, seed, work, options): f"{work}/{seed}" for seed in options.seed}
            codes = [report(runs[run], run.result()) for run in concurrent.futures.as_completed(runs)]
        os.remove(f"{work}/fleetwave")
        if options.keep or any(codes):
            print(f"The records and logs are in {work}")
        else:
            shutil.rmtree(work)
    print(f"{codes.count(0)} passed, {codes.count(1)} had violations, and {codes.count(2)} had harness errors")
    return 1 if 1 in codes else max(codes)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", nargs="?")
    parser.add_argument("--seed", type=int, nargs="+", default=[1], help="one fleet is played for each")
    parser.add_argument("--storms", type=int, default=2, help="each takes about two minutes, with its calm")
    parser.add_argument("--only", nargs="*", default=[], choices=[errand.__name__ for errand in people.SOMETIMES], metavar="ERRAND",
                        help="every storm has these errands of people.py, and not eight that the seed chooses")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="fleets at once")
    parser.add_argument("--keep", metavar="FOLDER", help="keep the records and logs in this new folder")
    parser.add_argument("--judge", nargs="+", metavar="FOLDER", help="play nothing, and judge the records that were kept of these seeds")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.binary and not arguments.judge:
        parser.error("give the path of fleetwave")
    if arguments.inside:
        inside(arguments)
    sys.exit(main(arguments))
