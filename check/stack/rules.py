"""Judges the record of several services. It sees only what clients, operators and the programs wrote down."""
import itertools
import math
from collections import Counter
from collections.abc import Iterator

from fleet import rules as fleet
from fleet.rules import EXEC_SLACK, PROOF_LIFE, RETURN_SLACK, outcome, overlap
from harness.record import Event, Finding, false_facts

NOTICE = 8  # "A death can go unnoticed for some seconds."
SUCCEEDED = "OUTCOME_SUCCEEDED"


class Record(fleet.Record):
    def __init__(self, events: list[Event]) -> None:
        super().__init__(events)
        stack = self.of["stack"][0]
        self.shard, self.processor, self.lead = stack["shards"], stack["processors"], stack["lead"]
        self.services = {e["name"]: e for e in self.of["service"]}
        self.touches = {e["name"]: e["services"] for e in self.of["change"]}
        self.changes = {e["build"]: set(e["v"].split()) for e in self.of["start"]}
        first = {(e["k"], e["pid"]): e for e in reversed(events) if e["k"] in ("ready", "term", "exit", "gone")}
        # Each start, with when that program was ready, was told to stop, and ended. What never happened did so at infinity.
        self.programs: list[Event] = []
        for e in self.of["start"]:
            ready, term, left, gone = (first.get((kind, e["pid"]), {"t": math.inf}) for kind in ("ready", "term", "exit", "gone"))
            self.programs.append({**e, "ready": ready["t"], "term": term["t"], "end": min(left["t"], gone["t"]), "status": left.get("status")})

    def runs(self, service: str, host: str | None = None) -> list[Event]:
        return [p for p in self.programs if p["service"] == service and host in (None, p["host"])]

    def before(self, service: str) -> list[str]:
        earlier = self.services[service]["after"]
        return [earlier, *self.before(earlier)] if earlier else []

    def on(self, kind: str, host: str) -> list[tuple[float, float]]:
        return list(self.spans(kind, lambda e: host in e["hosts"]))

    def during(self, kind: str, host: str, since: float, until: float) -> bool:
        return any(a <= until and since <= b for a, b in self.on(kind, host))

    def struck(self, host: str, since: float, until: float, *faults: str) -> bool:
        return any(host in e["on"] and since <= e["t"] <= until and (not faults or e["what"] in faults) for e in self.of["fault"])

    def orders(self, *words: str) -> list[Event]:
        """Returns the commands with these words that were not refused."""
        return [e for e in self.of["command"] if set(words) <= set(e["args"]) and e["code"] not in (2, 4)]


def told(program: Event) -> str:
    return f"{program['service']} ({program['v']}) on {program['host']}"


def runs_once(rec: Record) -> Iterator[Finding]:
    def resolved(before: Event, after: Event, *how: str) -> bool:
        return any(before["born"] < order["t"] and order["since"] < after["t"] for order in rec.orders("resolve", *how))

    runs = rec.runs("schema")
    for i, run in enumerate(runs[1:], 1):
        same = [earlier for earlier in runs[:i] if earlier["v"] == run["v"]]
        if same and not resolved(same[-1], run, "--retry"):
            yield Finding("D133", f"{told(run)} was started, although that build had run on {same[-1]['host']}")
        if (runs[i - 1]["status"] != 0 or runs[i - 1]["end"] > run["t"]) and not resolved(runs[i - 1], run):
            yield Finding("D134", f"{told(run)} was started, although {told(runs[i - 1])} had not exited with 0, and nobody had decided")
    for r in rec.of_service("schema"):
        statuses = [run["status"] for run in runs if run["build"] == r["release"]["build"] and run["end"] < rec.ended.get(r["id"], 0)]
        called_done = any(order["since"] < rec.ended.get(r["id"], 0) and rec.accepted[other["id"]] < order["t"] for order in rec.orders("resolve", "--done")
                          for other in rec.of_service("schema") if other["release"]["build"] == r["release"]["build"] and other is not r)
        if outcome(r) == SUCCEEDED and 0 not in statuses and not called_done:
            yield Finding("D134", f"{rec.name(r)} succeeded, and its runs ended with {statuses}")
        if r.get("ending", {}).get("cause") == "CAUSE_RUN_FAILED" and set(statuses) == {0}:
            yield Finding("D134", f"{rec.name(r)} calls a run failed that exited with 0: {r['ending']['reason']}")


def in_order(rec: Record) -> Iterator[Finding]:
    def is_live(change: str, service: str, p: Event) -> bool:
        return any(outcome(r) == SUCCEEDED and change in rec.changes.get(r["release"]["build"], {change}) and rec.time(r["ending"]["decided"]) <= p["t"]
                   and not rec.late(p["born"], rec.undone(r), EXEC_SLACK) for r in rec.of_service(service))

    for p in rec.programs:
        for earlier in rec.before(p["service"]):
            if ahead := [change for change in p["v"].split() if earlier in rec.touches.get(change, []) and not is_live(change, earlier, p)]:
                yield Finding("D130", f"{told(p)} was started at {p['t']:.1f}, when {ahead} was not live in {earlier}")


def goes_back_first(rec: Record) -> Iterator[Finding]:
    """No sound host of the backend gives a change up while a sound host of the frontend still answers with it."""
    for host in rec.hosts if "front" in rec.services and "back" in rec.before("front") else []:
        runs = rec.runs("back", host)
        for old, new in itertools.pairwise(runs):
            lost = set(old["v"].split()) - set(new["v"].split())
            if not lost or old["term"] > new["t"]:
                continue
            ahead = {q["host"] for q in rec.of["request"] if q["service"] == "front" and old["term"] < q["since"] < min(new["ready"], new["end"]) + 1
                     and lost & set((q["v"] or "").split()) and not rec.struck(q["host"], old["term"] - 30, q["t"])}
            if ahead:
                yield Finding("D132", f"{told(old)} gave up {sorted(lost)} at {old['term']:.1f}, while front still had it on {sorted(ahead)}")


def shards_stay_up(rec: Record) -> Iterator[Finding]:
    def may_seem_up(p: Event, t: float) -> bool:
        noticed = p["end"] + NOTICE + rec.lead + overlap(rec.stalls, p["end"], t)
        return bool(p["ready"] < t < (p["term"] if p["term"] < math.inf else noticed))

    def is_switching(host: str, t: float) -> bool:
        served = [p for p in rec.runs("back", host) if p["ready"] < t]
        return bool(served) and served[-1]["term"] < t and not rec.during("drain", host, served[-1]["term"], t) and not rec.struck(host, served[-1]["term"], t)

    for p in [p for p in rec.runs("back") if p["ready"] < p["term"] < math.inf]:
        t, others = p["term"], [host for host in rec.hosts if rec.shard[host] == rec.shard[p["host"]] and host != p["host"]]
        up = [host for host in others if any(may_seem_up(other, t) for other in rec.runs("back", host))]
        if len(up) < rec.services["back"]["keep"]:
            yield Finding("D124", f"{told(p)} was stopped at {t:.1f}, which left only {up} of its shard")
        if switching := [host for host in others if is_switching(host, t)]:
            yield Finding("D124", f"{told(p)} was stopped at {t:.1f}, in the turn of {switching}")


def leaves_the_balancer_first(rec: Record) -> Iterator[Finding]:
    for host in rec.hosts:
        runs = rec.runs("back", host)
        passed = [e for e in rec.of["probe"] if e["host"] == host and not e["error"]]
        for p in [p for p in runs if p["ready"] < p["term"] < math.inf]:
            back = min((later["ready"] for later in runs if later["t"] > p["t"]), default=math.inf)
            if wrong := [e for e in passed if p["term"] - rec.lead + 0.01 < e["since"] and e["t"] < back]:
                yield Finding("D127", f"{told(p)} was stopped at {p['term']:.2f}, and its readiness path passed at {wrong[-1]['since']:.2f}")


def no_request_fails(rec: Record) -> Iterator[Finding]:
    """A host is excused from a power cut, a drain, or the death of its supervisor or of a program, until it serves again."""
    for service, host in {(q["service"], q["host"]) for q in rec.of["request"]}:
        requests = [q for q in rec.requests[host] if q["service"] == service]
        harms = [(e["t"], e["t"]) for e in rec.of["fault"] if host in e["on"] and e["what"] in ("power cut", "kill supervisor")]
        harms += [(p["end"], p["end"]) for p in rec.runs(service, host) if p["status"] != 0 and p["end"] < math.inf]
        harms += [(a, max([b] + [p["term"] for p in rec.runs(service, host) if p["t"] < b < p["term"] < b + RETURN_SLACK])) for a, b in rec.on("drain", host)]
        excuses = [(a - 0.5, next((q["since"] for q in requests if q["v"] and rec.late(q["since"], b, 0.5)), rec.end)) for a, b in harms]
        if failed := [q for q in requests if q["error"] and not any(a <= q["t"] and q["since"] <= b for a, b in excuses)]:
            yield Finding("P3", f"requests to {service} on {host} failed from {failed[0]['t']:.1f}: {dict(Counter(q['error'] for q in failed))}")


def only_what_is_assigned(rec: Record) -> Iterator[Finding]:
    for p in rec.programs:
        rollouts = [r for r in rec.of_service(p["service"]) if r["release"]["build"] == p["build"] and rec.time(r["accepted"]) <= p["t"]
                    and (p["service"] == "schema" or rec.opened(r) - 0.01 <= p["t"])]
        pins = {e["since"]: rec.end if e.get("open") else e["t"] for e in rec.of["pin"] if p["host"] in e["hosts"] and e["ref"] in p["v"].split()}
        ends = [rec.undone(r) for r in rollouts] + [until for since, until in pins.items() if since < p["t"]]
        if rec.on("canary", p["host"]) and p["service"] == "front":
            pass  # The suite `trains` judges what canaries may try.
        elif not ends:
            yield Finding("P4", f"{told(p)} was started at {p['t']:.1f}, and no wave or pin had assigned it")
        elif rec.late(p["born"], max(ends), EXEC_SLACK):
            yield Finding("P5", f"{told(p)} was started {p['born'] - max(ends):.1f} s after that was shown to have been undone")
        if any(a < p["born"] and p["t"] < b for a, b in rec.on("drained", p["host"])):
            yield Finding("D128", f"{told(p)} was started at {p['t']:.1f}, although the host was drained")


def hosts_stay(rec: Record) -> Iterator[Finding]:
    for span in rec.of["stays"]:
        meant = [e for e in rec.of["request"] + rec.of["start"] if e["service"] == span["service"] and e["host"] in span["hosts"] and e["v"]
                 and span["since"] < e.get("since", e.get("born")) and e["t"] < span["t"]]
        if others := {f"{e['v']} on {e['host']}" for e in meant if span["has"] not in e["v"].split() or span["lacks"] in e["v"].split()}:
            yield Finding(span["promise"], f"{span['service']} should have stayed with {span['has']!r} and without {span['lacks']!r}, and ran {sorted(others)}")


def own_processor(rec: Record) -> Iterator[Finding]:
    for p in rec.programs if rec.processor else []:
        if p["processor"] != rec.processor[p["host"]]:
            yield Finding("D140", f"{told(p)} is the build for {p['processor']}")
    made_for = {variant["build"]: variant["processor"] for e in rec.of["variants"] for variant in e["variants"]}
    for e in rec.of["holds"]:
        if made_for.get(e["build"], rec.processor[e["host"]]) != rec.processor[e["host"]]:
            yield Finding("D140", f"{e['host']} fetched {e['build'][:12]}, which is for {made_for[e['build']]}")


def exact_success(rec: Record) -> Iterator[Finding]:
    for r in [r for r in rec.rollouts.values() if outcome(r) == SUCCEEDED and r["service"] != "schema"]:
        ending, bake = r["ending"], int(r["policy"].get("bakeMs", 0)) / 1000
        accepted, decided = rec.time(r["accepted"]), rec.time(ending["decided"])
        proved, counted = decided - PROOF_LIFE - 1 - overlap(rec.stalls, decided - 10, decided), set(rec.hosts)
        for kind, order in ("drained", "drain"), ("pinned", "pin"), ("excluded", "excluded"), ("canaries", "canary"):
            counted -= set(ending.get(kind, []))
            # A host that an order has given back may still be waiting for its turn.
            if wrong := [host for host in ending.get(kind, []) if not rec.during(order, host, accepted - RETURN_SLACK, decided)]:
                yield Finding("P6", f"{rec.name(r)} had no order to take {wrong} as {kind}")
        if (r.get("hostCount"), ending.get("healthyCount"), ending.get("allCount")) != (len(counted), len(counted), len(rec.hosts)):
            yield Finding("P6", f"{rec.name(r)} miscounts {len(counted)} of {len(rec.hosts)} hosts as {r.get('hostCount')}: {ending}")
        for host in sorted(counted):
            runs = [p for p in rec.runs(r["service"], host) if p["build"] == r["release"]["build"] and p["ready"] <= decided + 0.01]
            is_up = any(min(p["term"], p["end"]) > proved for p in runs)
            if not is_up or all(min(p["end"], decided) - p["ready"] < bake - 0.05 for p in runs):
                yield Finding("P6", f"{rec.name(r)} succeeded at {decided:.1f}, and {host} was not healthy on it through a bake")


def nothing_is_lost(rec: Record) -> Iterator[Finding]:
    if not rec.of["given-up"]:  # The suite `fleet` judges what a restore may lose.
        yield from fleet.nothing_is_lost(rec)


RULES = [fleet.one_ending, nothing_is_lost, runs_once, in_order, goes_back_first, shards_stay_up, leaves_the_balancer_first, no_request_fails,
         only_what_is_assigned, hosts_stay, own_processor, exact_success]


def judge(events: list[Event]) -> list[Finding]:
    if not any(e["k"] == "stack" for e in events):
        return []
    rec = Record(events)
    return list(dict.fromkeys([*false_facts(rec.of["fact"]), *(finding for rule in RULES for finding in rule(rec))]))
