"""Plays scenarios, each in namespaces of its own, and as many at once as a budget of threads allows."""
import concurrent.futures
import dataclasses
import json
import os
import shutil
import subprocess
import sys
import time
import traceback
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

from harness import catalog, cgroups, record
from harness.catalog import Options, Result, Scenario

INSIDE = "--inside"
BETWEEN_STARTS = 0.4  # A fleet is at its busiest while it starts.
# The shell is process 1. It reaps orphans, and everything ends with it.
NAMESPACES = ["unshare", "--pid", "--kill-child", "--mount-proc", "--net", "sh", "-c", '"$@"; exit', "reaper"]


@dataclasses.dataclass(eq=False)
class Run:
    scenario: Scenario
    options: Options
    folder: Path  # beside its suite's tools


def inside(name: str, options: str) -> NoReturn:
    """Plays one scenario, in the process that play_once has started."""
    vars(catalog.OPTIONS).update(json.loads(options))
    scenario = catalog.ALL[name]
    try:
        scenario.suite.stage(scenario, os.path.abspath("../fleetwave"))
    except BaseException:
        traceback.print_exc()
        os._exit(2)
    os._exit(0)


def play_once(run: Run) -> Result:
    scenario, prefix = run.scenario, f"check-{os.getpid()}-{run.folder.name}."
    command = [*NAMESPACES, sys.executable, str(catalog.ROOT / "run"), INSIDE, scenario.name, json.dumps(vars(run.options))]
    run.folder.mkdir()
    try:
        done = subprocess.run(command, cwd=run.folder, capture_output=True, text=True, env={**os.environ, cgroups.PREFIX_VARIABLE: prefix},
                              timeout=scenario.suite.time_limit(scenario, run.options))
        crashed = done.returncode or "Traceback" in done.stderr
        trouble = (done.stderr.strip()[-700:] or f"exit {done.returncode}") if crashed else None
    except subprocess.TimeoutExpired:
        trouble = "it did not finish"
    finally:
        cgroups.remove_all(prefix)
    for bulk in ["data", "home", "ci", "disk"]:
        shutil.rmtree(run.folder / bulk, ignore_errors=True)
    try:
        return scenario.suite.judge(record.load(str(run.folder / record.FILE)), trouble)
    except Exception:
        return Result([], [], "the judge failed: " + traceback.format_exc()[-700:])


def play(run: Run) -> tuple[Result, float]:
    """Returns the result, and the seconds that it took."""
    began, suite = time.monotonic(), run.scenario.suite
    result, remarks = play_once(run), []
    if why := suite.void_because(result):
        run.folder.rename(f"{run.folder}.void")
        result, remarks = play_once(run), ["this is the second try; the first ended with: " + why]
        if why := suite.void_because(result):
            result = Result(result.events, [], result.trouble or why)
    if not result.trouble:
        missed, told = suite.lies_missed(run.scenario, result)
        remarks += [f"the checker caught {told - len(missed)} of {told} doctored copies of this record"] * bool(told)
        result.trouble = f"the checker missed: {missed}" if missed else None
    result.events += [{"k": "saw", "what": what} for what in remarks]
    return result, time.monotonic() - began


def play_all(runs: list[Run], threads: int) -> Iterator[tuple[Run, Result, float]]:
    """Yields each run's result as it ends. One that needs nearly all the threads starts first, and then the longest."""
    waiting = sorted(runs, key=lambda run: (run.scenario.threads < threads * 0.8, -run.scenario.lasts(run.options)))
    running: dict[concurrent.futures.Future[tuple[Result, float]], Run] = {}
    with concurrent.futures.ThreadPoolExecutor(len(runs) or 1) as pool:
        while waiting or running:
            free = threads - sum(run.scenario.threads for run in running.values())
            fitting = next((run for run in waiting if run.scenario.threads <= free or not running), None)
            if fitting:
                waiting.remove(fitting)
                running[pool.submit(play, fitting)] = fitting
                time.sleep(BETWEEN_STARTS)
            for done in concurrent.futures.wait(running, 0 if fitting else None, concurrent.futures.FIRST_COMPLETED).done:
                yield running.pop(done), *done.result()
