"""Runs jobs from one queue, the longest first. Each has cores and namespaces of its own."""
import os
import queue
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TIME_LIMIT = 35 * 60  # The tests' own limits are lower, and explain more.


@dataclass
class Job:
    part: str
    name: str
    tests: list[str]  # the names under which their times are recorded
    command: list[str]  # in which {logs} stands for the folder that is kept if the job fails
    cores: int
    expected_seconds: float
    on_disk: bool = False  # Otherwise its /tmp is in memory.
    isolated: bool = True  # Otherwise it reaches the network, and shares /tmp.
    may_skip: bool = False


@dataclass
class Result:
    job: Job
    logs: Path
    exit_code: int
    seconds: float
    processor_seconds: float
    cores: list[int] = field(default_factory=list)

    def output(self) -> str:
        return (self.logs / "output").read_text(errors="replace")


def busy_seconds(cores: list[int]) -> float:
    """Reads the cores' own counters, which unlike those of a process include its orphans."""
    rows = {name: ticks for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user, nice, system, interrupts, soft_interrupts = 0, 1, 2, 5, 6
    return sum(int(rows[f"cpu{core}"][i]) for core in cores for i in (user, nice, system, interrupts, soft_interrupts)) / os.sysconf("SC_CLK_TCK")


def run_one(job: Job, cores: list[int], logs: Path, scratch: Path) -> Result:
    logs.mkdir(parents=True)
    tmp = scratch / logs.name
    command = [word.replace("{logs}", str(logs)) for word in job.command]
    env = os.environ | {"FLEETWAVE_TEST_LOGS": str(logs)}
    if job.isolated:
        tmp.mkdir()
        command = [str(ROOT / ".ci/isolate"), str(tmp) if job.on_disk else "memory", *command]
        env["GOPROXY"] = "off"
    command = ["taskset", "-c", ",".join(map(str, cores)), "timeout", "--verbose", "--signal=KILL", str(TIME_LIMIT), *command]
    began, busy = time.monotonic(), busy_seconds(cores)
    with open(logs / "output", "w") as output:
        exit_code = subprocess.call(command, cwd=ROOT, env=env, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    shutil.rmtree(tmp, ignore_errors=True)
    return Result(job, logs, exit_code, time.monotonic() - began, busy_seconds(cores) - busy, cores)


def run_all(jobs: list[Job], logs: Path, scratch: Path) -> Iterator[Result]:
    """Yields each result as its job ends. A job that wants more cores than the machine has gets them all."""
    free = sorted(os.sched_getaffinity(0))
    total, running = len(free), 0
    ended: queue.Queue[Result | Exception] = queue.Queue()

    def work(job: Job, cores: list[int], folder: Path) -> None:
        try:
            ended.put(run_one(job, cores, folder, scratch))
        except Exception as error:
            ended.put(error)

    waiting = list(enumerate(sorted(jobs, key=lambda job: -job.expected_seconds)))
    while waiting or running:
        while waiting and (wanted := min(waiting[0][1].cores, total)) <= len(free):
            number, job = waiting.pop(0)
            cores, free = free[:wanted], free[wanted:]
            folder = logs / f"{number:03}-{job.name.replace('/', '-').replace(' ', '-')}"
            threading.Thread(target=work, args=(job, cores, folder), daemon=True).start()
            running += 1
        result = ended.get()
        if isinstance(result, Exception):
            raise result
        running -= 1
        free = sorted(free + result.cores)
        yield result
