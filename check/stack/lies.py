"""Tests the rules. Every record that passes is judged again with each lie that can be told about it, and each must be caught."""
import math
from collections.abc import Iterator

from fleet.rules import outcome
from harness.record import Event
from stack.rules import SUCCEEDED, Record, judge

Lie = tuple[str, str, list[Event]]  # what it is, the promise that it breaks, and the doctored record


def started(like: Event, t: float, **changes: object) -> Event:
    return {**like, "k": "start", "t": t, "born": t, "pid": -1, **changes}


def about_order(rec: Record, events: list[Event]) -> Iterator[Lie]:
    if runs := rec.runs("schema"):
        yield "a migration runs twice", "D133", events + [started(runs[-1], rec.end + 1), started(runs[-1], rec.end + 2)]
        yield "a migration that failed succeeds", "D134", [{**e, "status": 1} if e.get("pid") == runs[0]["pid"] else e for e in events]
    for service in [name for name in rec.services if rec.before(name)]:
        yield f"{service} gets ahead", "D130", events + [started(rec.runs(service)[0], rec.runs(rec.before(service)[0])[0]["t"])]
    if "front" in rec.services and "back" in rec.before("front"):
        old, t = rec.runs("back")[0], rec.end + 60
        yield "the backend goes back first", "D132", events + [
            started(old, t), {"k": "term", "pid": -1, "t": t + 1}, started(old, t + 2, v="", pid=-2),
            {"k": "request", "service": "front", "host": "h1", "since": t + 2, "t": t + 2, "v": "base", "error": None}]


def about_shards(rec: Record, events: list[Event]) -> Iterator[Lie]:
    if up := [p for p in rec.runs("back") if min(p["term"], p["end"]) == math.inf > p["ready"]]:
        stops = [{"k": "term", "pid": p["pid"], "t": rec.end + 2} for p in up]
        yield "all replicas stop", "D124", events + stops
        yield "a program stops unannounced", "D127", events + stops + [
            {"k": "probe", "host": up[0]["host"], "error": None, "since": rec.end + 2 - rec.lead / 2, "t": rec.end + 2}]
    for span in rec.of["drained"][-1:]:
        yield "a drained host starts", "D128", events + [started(rec.programs[0], (span["since"] + span["t"]) / 2, host=span["hosts"][0])]


def about_builds(rec: Record, events: list[Event]) -> Iterator[Lie]:
    yield "a build starts unassigned", "P4", events + [started(rec.programs[0], rec.end, build="another")]
    standing = {r["release"]["build"] for r in rec.rollouts.values() if rec.undone(r) == math.inf}
    for p in [p for p in rec.programs if p["build"] not in standing][:1]:
        yield "a build starts after it was undone", "P5", events + [started(p, rec.end + 1)]
    for span in rec.of["stays"][-1:]:
        t = (span["since"] + span["t"]) / 2
        yield "a pinned change is lost", span["promise"], events + [started(rec.runs(span["service"])[0], t, host=span["hosts"][0], v="another")]
    if rec.processor:
        yield "the wrong processor's build runs", "D140", events + [started(rec.programs[0], rec.end, processor="another")]
        other = {host: next(h for h in rec.hosts if rec.processor[h] != rec.processor[host]) for host in rec.hosts}
        yield "the wrong processor's build is fetched", "D140", events + [{**e, "host": other[e["host"]]} for e in rec.of["holds"]]


def about_counts(rec: Record, events: list[Event]) -> Iterator[Lie]:
    def changed(**fields: object) -> list[Event]:
        return [{**e, "rollout": {**e["rollout"], "ending": {**e["rollout"]["ending"], **fields}}}
                if e["k"] == "rollout" and outcome(e["rollout"]) == SUCCEEDED else e for e in events]

    for request in rec.of["request"][:1]:
        later = {**request, "since": rec.end + 20, "t": rec.end + 20}
        yield "a request fails", "P3", events + [{**later, "v": "base", "error": None}, {**later, "since": rec.end + 21, "t": rec.end + 21, "v": None, "error": "502"}]
        yield "a success counts a host that was never ready", "P6", [e for e in events if (e["k"], e.get("host")) != ("ready", "h1")]
        yield "a success hides hosts", "P6", changed(allCount=1)


def missed(events: list[Event]) -> tuple[list[str], int]:
    """Returns the lies that went unnoticed, and how many were told."""
    events = [e for e in events if e["k"] not in ("stall", "read")]
    rec, honest = Record(events), set(judge(events))
    lies = [lie for kind in (about_order, about_shards, about_builds, about_counts) for lie in kind(rec, events)]
    return [lie for lie, promise, record in lies
            if promise not in {finding.promise for finding in set(judge(sorted(record, key=lambda e: e["t"]))) - honest}], len(lies)
