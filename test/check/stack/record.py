"""Arranges a record for the rules: each program's life, each rollout as it was first shown, and the time for which each order held."""
import collections
import dataclasses
import json
import math
from collections.abc import Iterator
from typing import Any

Event = dict[str, Any]


def load(path: str) -> list[Event]:
    with open(path) as lines:
        return sorted((json.loads(line) for line in lines if line.endswith("\n")), key=lambda e: e["t"])


@dataclasses.dataclass
class Program:
    """It was made at born, was certainly alive at alive, and had certainly ended at ended."""
    service: str
    host: str
    build: str
    changes: frozenset[str]
    broken: bool
    born: float
    alive: float = math.inf
    ended: float = math.inf
    served: float = math.inf
    signalled: float = math.inf
    done: float = math.inf
    loads: list[Event] = dataclasses.field(default_factory=list)

    def __str__(self) -> str:
        return f"{self.service} {self.build[:12]} on {self.host}, born at {self.born:.1f}"


@dataclasses.dataclass
class Use:
    """A program began to use a build of code or of data, between since and t, and had stopped by until."""
    service: str
    build: str
    program: Program
    since: float
    t: float
    until: float


def is_bad(data: str) -> bool:
    return data.startswith(("bad", "poison"))


class Record:
    def __init__(self, events: list[Event]) -> None:
        self.of: dict[str, list[Event]] = collections.defaultdict(list)
        self.answers: dict[tuple[str, str], list[Event]] = collections.defaultdict(list)
        for e in events:
            self.of[e["k"]].append(e)
        for e in self.of["answer"]:
            self.answers[e["service"], e["host"]].append(e)
        self.stack, self.end = self.of["stack"][0], events[-1]["t"]
        self.counted = set(self.stack["shard"])
        self.touches = {e["name"]: e["services"] for e in self.of["change"]}
        self.bars = {e["build"]: e for e in reversed(self.of["bar"])}
        self._read_programs(events)
        self._read_rollouts()
        self.uses = list(self._uses())

    def _read_programs(self, events: list[Event]) -> None:
        self.programs: list[Program] = []
        by_pid: dict[int, Program] = {}
        for e in (e for e in events if "pid" in e):
            if e["k"] == "start":
                self.programs.append(Program(e["service"], e["host"], e["build"], frozenset(e["v"].split()), bool(e["broken"]), e["since"]))
                by_pid[e["pid"]] = self.programs[-1]
            p = by_pid[e["pid"]]
            match e["k"]:
                case "first":
                    p.served = e["t"]
                case "term":
                    p.signalled = e["t"]
                case "load":
                    p.loads.append(e)
                case "done":
                    p.done = p.alive = p.ended = e["t"]
                case "exit" | "crash":
                    p.alive = p.ended = e["t"]
                case "gone" if p.ended == math.inf:
                    p.alive, p.ended = e["since"], e["t"]
        self.changes = {p.build: p.changes for p in self.programs}

    def _read_rollouts(self) -> None:
        """`keep` may record a lost rollout again, so what was shown first stands."""
        self.rollouts: dict[str, Event] = {}
        for e in self.of["rollout"]:
            known = self.rollouts.setdefault(e["rollout"]["id"], e["rollout"] | {"shown": e["t"]})
            if known["shown"] == e["t"] and known.get("orderedBy") == "unknown":  # It was accepted, unseen, before the logs were lost.
                lost = max(loss["t"] for loss in self.of["loss"] if loss["t"] < e["t"])
                known["accepted"] = {"wallUnixMs": int((lost + self.stack["wall"]) * 1000)}
            if "ending" in e["rollout"] and "ending" not in known or "ending" in known and "ending_shown" not in known:
                known |= e["rollout"] | {"ending_shown": e["t"], "accepted": known["accepted"]}
            if "withdrawal" in e["rollout"]:
                known.setdefault("withdrawal", e["rollout"]["withdrawal"])
                known.setdefault("withdrawal_shown", e["t"])
        self.data_builds = {d["name"]: r["release"]["build"] for d in self.of["data"] for r in self.rollouts.values()
                            if r["service"] == d["service"] and 0 <= int(r["release"].get("sizeBytes", 0)) - d["size"] < 100}
        self.data_service = {d["name"]: d["service"] for d in self.of["data"]}

    def _uses(self) -> Iterator[Use]:
        for p in self.programs:
            yield Use(p.service, p.build, p, p.born, p.born, p.ended)
            for e in p.loads:
                service = self.data_service[e["data"]]
                later = [x["t"] for x in p.loads if x["t"] > e["t"] and self.data_service[x["data"]] == service]
                yield Use(service, self.data_builds.get(e["data"]) or e["data"], p, e["since"], e["t"], min([p.ended, *later]))

    def time(self, stamp: Event) -> float:
        return float(int(stamp["wallUnixMs"]) / 1000 - self.stack["wall"])

    def name(self, r: Event) -> str:
        return f"rollout {r['id']} of {r['service']}"

    def successes(self, service: str = "") -> list[Event]:
        """Returns those of one service or of all, tryouts included, oldest first."""
        return sorted((r for r in self.rollouts.values() if service in ("", r["service"])
                       and r.get("ending", {}).get("outcome") == "OUTCOME_SUCCEEDED"), key=lambda r: r["ending_shown"])

    def releases(self, service: str) -> list[Event]:
        """Returns the successes that have made a release stable."""
        return sorted((r for r in self.successes(service) if not r.get("tryoutOf") and not r.get("settingsOnly") and not self.is_adopted(r)),
                      key=lambda r: self.time(r["ending"]["ended"]))

    def is_adopted(self, r: Event) -> bool:
        """Whether it was first shown as `keep` has recorded it, without its counts and its times."""
        return any(e["t"] < r["ending_shown"] for e in self.of["keeping"]) and (r.get("orderedBy") == "unknown" or not r.get("waves"))

    def lost_at(self, since: float, t: float) -> float:
        """Returns when a restore gave up what was decided between these times, or infinity."""
        return min((e["t"] for e in self.of["loss"] if e["since"] < t and since < e["t"]), default=math.inf)

    def orders(self, *words: str, kind: str = "ordered") -> list[Event]:
        return [e for e in self.of[kind] if e["args"][:len(words)] == list(words)]

    def held_until(self, order: Event, enders: list[Event]) -> float:
        """Returns when the first of the enders was sent after an order."""
        return min((e["t"] for e in enders if e["t"] > order["since"]), default=self.end)

    def last_calm(self, t: float) -> float:
        return max((e["t"] for e in self.of["calm"] if e["t"] < t), default=0.0)

    def troubled(self, host: str, since: float, t: float) -> bool:
        """Whether a fault of this host lasted into that time."""
        return any(host in e["on"] and e["t"] < t and self.healed(host, e["t"]) > since for e in self.of["fault"])

    def healed(self, host: str, struck: float) -> float:
        return min((e["t"] for e in self.of["healed"] if host in e["on"] and e["t"] > struck), default=self.end)

    def totals(self) -> str:
        done = collections.Counter(" ".join(e["args"][:1 + (e["args"][0] == "hosts")]) for e in self.of["ordered"] if e["fate"] == "ok")
        return (f"{len(self.of['storm'])} storms, {len(self.of['kept'])} restores, {len(self.of['change'])} commits, {len(self.rollouts)} rollouts, "
                f"{len(self.of['fault'])} faults, {len(self.programs)} starts, {len(self.of['answer'])} requests, {done.total()} orders ("
                + ", ".join(f"{n} {what}" for what, n in sorted(done.items())) + ")")
