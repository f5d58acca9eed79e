"""What each test took in an earlier run. That decides only what runs when, and on how many cores."""
from pathlib import Path
from typing import NamedTuple


class Cost(NamedTuple):
    seconds: float
    busy_cores: float  # the mean of the job that it was in


UNKNOWN = Cost(seconds=60, busy_cores=4)


def read(path: Path) -> dict[str, Cost]:
    rows = (line.split("\t") for line in path.read_text().splitlines())
    return {name: Cost(float(seconds), float(cores)) for name, seconds, cores in rows}


def write(path: Path, costs: dict[str, Cost]) -> None:
    path.write_text("".join(f"{name}\t{max(1, round(cost.seconds))}\t{cost.busy_cores:.1f}\n" for name, cost in sorted(costs.items())))
