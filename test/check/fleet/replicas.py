"""Judges the promises about a shard's replicas, and about the readiness path. A record has them only if its scenario has noted "shards"."""
import math
from collections.abc import Iterator
from typing import Any, NamedTuple

Event = dict[str, Any]

UNSEEN_DEATH = 12  # seconds for which a dead replica may still be counted


class Run(NamedTuple):
    """One program's life. It is planned if it ended by its stop signal."""
    host: str
    began: float
    ended: float
    planned: bool


def runs_in(of: dict[str, list[Event]]) -> list[Run]:
    exits = {(e["host"], e["pid"]): e for e in reversed(of["exit"])}
    ends = [(start, exits.get((start["host"], start["pid"]))) for start in of["start"]]
    return [Run(start["host"], start["t"], end["t"] if end else math.inf, bool(end and not end.get("killed"))) for start, end in ends]


def complaints(of: dict[str, list[Event]]) -> Iterator[str]:
    """Looks at every planned stop. The scenario gives each rollback so much time that the bounds need not yield."""
    if not of["shards"]:
        return
    runs = runs_in(of)
    for stop in (run for run in runs if run.planned):
        rule = max((e for e in of["shards"] if e["t"] < stop.began), key=lambda e: e["t"])
        others = [host for host, shard in rule["shard"].items() if shard == rule["shard"][stop.host] and host != stop.host]
        up = {run.host for run in runs if run.host in others and run.began < stop.ended < run.ended + (0 if run.planned else UNSEEN_DEATH)}
        if len(up) < rule["keep"]:
            yield f"{stop.host} stopped its program at {stop.ended:.1f}, and left its shard {len(up)} replicas of the {rule['keep']} that it must keep"
        # The answer was given after the question was sent, so this cannot be too late on a slow machine.
        ready = [e["since"] for e in of["ready"] if e["host"] == stop.host and e["status"] == 200 and e["t"] < stop.ended]
        if rule["lead"] and ready and stop.ended - max(ready) < rule["lead"]:
            yield f"{stop.host} stopped its program at {stop.ended:.1f}, {stop.ended - max(ready):.2f} s after it had told a balancer that it was ready"


def lies(of: dict[str, list[Event]], end: float) -> Iterator[tuple[str, list[Event]]]:
    """Yields lies, each with the events that tell it."""
    if not of["shards"]:
        return
    first = of["shards"][0]
    yield "a whole shard stops", [{**start, "k": "exit", "t": end + 1} for start in of["start"]]
    stop = next(run for run in runs_in(of) if run.planned and run.began > first["t"])
    yield "a program stops without its lead", [{"k": "ready", "host": stop.host, "status": 200, "since": stop.ended - 0.02, "t": stop.ended - 0.01}]
