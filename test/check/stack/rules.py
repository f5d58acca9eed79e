"""Judges a record. It knows only what clients, programs and operators have seen. Ids are those of ../PROMISED.md."""
import bisect
import collections
import itertools
import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

from record import Event, Program, Record, is_bad

PROOF_LIFE = 3
UNSEEN_DEATH = 12  # for which a dead replica may still be counted
GOAL_TRAVELS = 15  # from an order to the relays, past a fault of one server
ROLLBACK = 60  # stands for the promised ten minutes
BAKE = 2
OUT_OF_THE_COUNT = "excluded", "ignored", "slow", "left", "canaries"

Rule = Callable[[Record], Iterator[str]]
RULES: dict[Rule, str] = {}


class Finding(NamedTuple):
    promise: str
    what: str


def rule(promise: str) -> Callable[[Rule], Rule]:
    def add(check: Rule) -> Rule:
        RULES[check] = promise
        return check
    return add


def judge(r: Record) -> list[Finding]:
    facts = [Finding(e["promise"], e["what"]) for e in r.of["fact"] if not e["holds"]]
    return facts + [Finding(promise, what) for check, promise in RULES.items() for what in itertools.islice(check(r), 3)]


# Rollouts

@rule("B11")
def endings_never_change(r: Record) -> Iterator[str]:
    for e in r.of["rollout"]:
        first = r.rollouts[e["rollout"]["id"]]
        if first.get("ending_shown", math.inf) < e["t"] and e["rollout"].get("ending") != first["ending"]:
            if e["t"] < r.lost_at(r.time(first["ending"]["decided"]), first["ending_shown"]):
                yield f"the ending of {r.name(first)} was {first['ending']}, and became {e['rollout'].get('ending')}"


def hosts_of(r: Record, service: str) -> set[str]:
    return {host for host, shard in r.stack["shard"].items() if not service.startswith("index") or service == f"index-{shard}"}


def named_by(ending: Event) -> set[str]:
    return {name for key in OUT_OF_THE_COUNT for name in ending.get(key, [])}


def ordinary_successes(r: Record) -> list[Event]:
    return [x for x in r.successes() if x["service"] != "schema" and not x.get("tryoutOf") and not x.get("restart") and not r.is_adopted(x)]


@rule("B17")
def successes_are_exact(r: Record) -> Iterator[str]:
    """Each host that a success does not name was using the build when it gave its proof, and had for a bake. Data needs a reader there."""
    for x in ordinary_successes(r):
        decided, counted = r.time(x["ending"]["decided"]), hosts_of(r, x["service"]) - named_by(x["ending"])
        if x["ending"].get("missing") or x["ending"].get("healthyCount") != len(counted):
            yield f"{r.name(x)} counts {x['ending'].get('healthyCount')} healthy hosts, and does not name {sorted(counted)}"
        for host in counted if decided > r.of["begun"][0]["t"] else []:
            uses = [u for u in r.uses if (u.build, u.program.host) == (x["release"]["build"], host) and u.since < decided]
            baked = sum(min(u.until, decided) - u.since for u in uses) >= BAKE or x["service"] not in ("api", "web", "leaf")
            if not baked or not any(u.until > decided - PROOF_LIFE - 1 for u in uses):
                yield f"{r.name(x)} succeeded at {decided:.1f} with {host} counted, which used its build at {[(u.since, u.until) for u in uses]}"


@rule("D25")
def hosts_leave_the_count_for_a_reason(r: Record) -> Iterator[str]:
    for x in ordinary_successes(r):
        decided, accepted = r.time(x["ending"]["decided"]), r.time(x["accepted"])
        since = r.last_calm(accepted)
        for host in x["ending"].get("excluded", []):
            if not any(host in e["args"] and e["args"][0] in ("pin", "try", "hosts") and since < e["t"] < decided for e in r.of["sent"]):
                yield f"{r.name(x)} leaves out {host}, which no order has named since the last calm"
        for host in x["ending"].get("ignored", []):
            if not r.troubled(host, accepted - 30, decided):
                yield f"{r.name(x)} leaves out {host} as silent, and nothing had happened to it"
            is_new = x["release"]["build"] != x.get("previous", {}).get("build")
            uses = [u for u in r.uses if (u.build, u.program.host) == (x["release"]["build"], host) and accepted + 1 < u.since < decided]
            if is_new and uses and all(u.until < decided - 15 for u in uses):
                yield f"{r.name(x)} leaves out {host}, which was lost after it had switched to the build"


@rule("D51")
def nothing_bad_succeeds(r: Record) -> Iterator[str]:
    bad = {p.build for p in r.programs if p.broken} | {build for name, build in r.data_builds.items() if is_bad(name)}
    for x in r.successes():
        if x["release"]["build"] in bad:
            yield f"{r.name(x)} succeeded with a bad build"


@rule("D20")
def nothing_sound_is_barred(r: Record) -> Iterator[str]:
    """Bad data must not get the code barred, nor bad code the data, and a tryout bars nothing."""
    sound = {p.build for p in r.programs if not p.broken} | {build for name, build in r.data_builds.items() if not is_bad(name)}
    for x in r.rollouts.values():
        if x.get("ending", {}).get("cause") == "CAUSE_VERDICT" and x["release"]["build"] in sound:
            yield f"the sound {r.name(x)} got a verdict: {x['ending']['reason'][:300]}"
    for p in r.programs:
        if p.build in r.bars and any(name.startswith("try") for name in p.changes):
            yield f"the build of a tryout was barred: {p}"


# Rollbacks

@rule("B15")
def barred_builds_are_not_taken_up(r: Record) -> Iterator[str]:
    """P4's exception is a host that has lost its programs, and can reach no leader."""
    for u in r.uses:
        if u.build in r.bars and u.since > (barred := r.bars[u.build]["t"]) and not may_be_lost(r, barred, u.t):
            no_leader = any(e["t"] < u.t and u.since < min([k["t"] for k in r.of["kept"] if k["t"] > e["t"]], default=r.end) for e in r.of["loss"])
            had_not_heard = r.troubled(u.program.host, barred - 1, barred + GOAL_TRAVELS)
            if not (no_leader and had_not_heard and any(x["release"]["build"] == u.build for x in r.successes())):
                yield f"{u.program} took up {u.service} {u.build[:12]} {u.since - barred:.1f} s after its bar was shown"


@rule("B16")
def rollbacks_arrive(r: Record) -> Iterator[str]:
    """Where shards take turns, a rollback may take until its deadline, so only the calm judges it."""
    for (service, host), answers in r.answers.items():
        for e in answers if service not in r.stack["keep"] else []:
            if e.get("build") in r.bars and e["since"] > r.bars[e["build"]]["t"] + ROLLBACK and not r.troubled(host, e["since"] - 30, e["t"]):
                yield f"{host} served {service} {e['build'][:12]} {e['since'] - r.bars[e['build']]['t']:.0f} s after its bar was shown"
                break


@rule("D75")
def bars_outlast_a_restore(r: Record) -> Iterator[str]:
    """A bar may be lost if it had no time to reach a relay."""
    for e in (e for e in r.orders("ship") if "--build" in e["args"] and e["fate"] == "ok"):
        if not may_be_lost(r, r.bars[e["args"][3]]["t"], e["t"]):
            yield f"{e['args'][1]} {e['args'][3][:12]} was barred before a restore, and `ship` took it at {e['t']:.1f}"


def may_be_lost(r: Record, confirmed: float, by: float) -> bool:
    return any(confirmed - 1 < loss["t"] < min(by, confirmed + 2) for loss in r.of["loss"])


def standing(r: Record, x: Event) -> bool:
    return "withdrawal" not in x and x["release"]["build"] not in r.bars


@rule("D75")
def a_restore_takes_no_host_back(r: Record) -> Iterator[str]:
    """Until the next calm no host leaves a release that stood, and is never withdrawn, for an earlier one."""
    for loss in r.of["loss"]:
        until = min([e["t"] for e in r.of["calm"] if e["t"] > loss["t"]], default=r.end)
        for service in {x["service"] for x in r.rollouts.values()} - {"schema"}:
            before = [x for x in r.releases(service) if x["ending_shown"] < loss["t"] - 2]
            if not before or not standing(r, before[-1]):
                continue
            newest, older = before[-1]["release"]["build"], {x["release"]["build"] for x in before}
            had = {u.program.host for u in r.uses if u.build == newest and u.t < loss["t"]} & r.counted - named_by(before[-1]["ending"])
            for u in r.uses:
                if u.service == service and u.build in older - {newest} and u.program.host in had and loss["t"] < u.since < until:
                    if not r.troubled(u.program.host, u.since - 30, u.t) and not failed_there(r, u.program, u.since - 30, u.t):
                        yield f"{u.program} went back to {service} {u.build[:12]}, {u.since - loss['t']:.0f} s after the logs were lost"


def failed_there(r: Record, p: Program, since: float, t: float) -> bool:
    return any((e["host"], e["service"]) == (p.host, p.service) and since < e["t"] < t for e in r.of["crash"])


# Clients

def lapses(r: Record, service: str, host: str) -> Iterator[tuple[float, float]]:
    """Yields each time at which a host may stop serving, and the one after which it must not stop again once it has served."""
    for e in r.of["fault"]:
        if e["what"] == "power cut" and host in e["on"]:
            yield e["t"], r.healed(host, e["t"])
    for p in r.programs:
        if (p.service, p.host) == (service, host):
            if p.broken and (service in r.stack["keep"]):
                yield p.born, p.ended
            yield from ((e["since"], e["t"] + 0.2) for e in p.loads if e["data"].startswith("poison") or is_bad(e["data"]) and e["since"] == p.born)
    for e in r.orders("hosts", "drain", kind="sent"):
        if host in e["args"]:
            ends = [x["t"] for x in r.orders("hosts", "undrain") if host in x["args"] and x["fate"] == "ok" and x["since"] > e["t"]]
            yield e["t"], min(ends + [c["t"] for c in r.of["calm"] if c["t"] > e["t"]], default=r.end) + GOAL_TRAVELS


@rule("D8")
def requests_succeed(r: Record) -> Iterator[str]:
    for (service, host), answers in r.answers.items():
        served = [e["since"] for e in answers if "error" not in e] + [r.end]
        excuses = [(since, served[min(bisect.bisect(served, t), len(served) - 1)]) for since, t in lapses(r, service, host)]
        if failed := [e for e in answers if "error" in e and not any(a <= e["t"] and e["since"] <= b for a, b in excuses)]:
            errors = collections.Counter(e["error"] for e in failed)
            yield f"requests to {service} on {host} failed with {dict(errors)}, the first from {failed[0]['since']:.1f} to {failed[0]['t']:.1f}"


@rule("D73")
def confirmed_writes_last(r: Record) -> Iterator[str]:
    for host in r.counted:
        counts = [(int(e["n"]), e["t"]) for e in r.answers["leaf", host] if "n" in e]
        for (before, _), (after, t) in itertools.pairwise(counts):
            if after <= before:
                yield f"the counter of {host} went from {before} to {after}, at {t:.1f}"


@rule("D302")
def hosts_read_their_own_shard(r: Record) -> Iterator[str]:
    for u in r.uses:
        if u.program.host in r.counted and u.program.host not in hosts_of(r, u.service):
            yield f"{u.program} loaded a build of {u.service}"


# Shards and drains

def replicas(r: Record) -> list[Program]:
    return [p for p in r.programs if p.service in r.stack["keep"] and p.host in r.counted]


@rule("D10")
def stop_first_programs_never_overlap(r: Record) -> Iterator[str]:
    for a, b in itertools.combinations(replicas(r), 2):
        if (a.service, a.host) == (b.service, b.host) and b.born + 0.02 < min(a.alive, r.end):
            yield f"{b}, ran beside {a}"


def planned_stops(r: Record) -> list[Program]:
    return [p for p in replicas(r) if p.served < p.signalled < math.inf]


@rule("D200")
def shards_keep_their_replicas(r: Record) -> Iterator[str]:
    for stop in planned_stops(r):
        up = {p.host for p in replicas(r) if p.service == stop.service and p.host != stop.host and not p.broken
              and r.stack["shard"][p.host] == r.stack["shard"][stop.host]
              and p.born < stop.signalled < min(p.signalled, p.ended + UNSEEN_DEATH * (p.served < math.inf))}
        if len(up) < r.stack["keep"][stop.service]:
            yield f"{stop}, was stopped at {stop.signalled:.1f}, and left its shard only {sorted(up)}"


@rule("D200")
def balancers_are_told_first(r: Record) -> Iterator[str]:
    ready = collections.defaultdict(list)
    for e in r.of["ready"]:
        ready[e["service"], e["host"]].append(e)
    for stop in planned_stops(r):
        if any(stop.signalled - r.stack["lead"] < e["since"] and e["t"] < stop.signalled for e in ready[stop.service, stop.host]):
            yield f"{stop}, was stopped at {stop.signalled:.1f}, within the lead of telling a balancer that it was ready"


@rule("D202")
def drained_hosts_run_nothing(r: Record) -> Iterator[str]:
    """From the return of `drain --wait`, through reboots and restores."""
    for order in (e for e in r.orders("hosts", "drain") if e["code"] == 0):
        for host in r.counted.intersection(order["args"]):
            until = r.held_until(order, [e for e in r.orders("hosts", "undrain", kind="sent") if host in e["args"]])
            for p in r.programs:
                if p.host == host and p.born < until and p.alive > order["t"]:
                    yield f"{p}, ran although `drain --wait` had returned at {order['t']:.1f}"


# Pins, tryouts, holds, hotfixes, freezes and restarts

@rule("D170")
def pinned_hosts_get_nothing_new(r: Record) -> Iterator[str]:
    """A restore may lose a pin that no relay has heard of."""
    first_accepted = {x["release"]["build"]: r.time(x["accepted"]) for x in reversed(r.rollouts.values())}
    for order in (e for e in r.orders("pin") if e["fate"] == "ok"):
        service, host = order["args"][1:3]
        until, lost = r.held_until(order, r.orders("unpin", service, kind="sent")), r.lost_at(order["since"], order["t"])
        until = min(until, lost) if lost < order["t"] + 2 else until
        for u in r.uses:
            if (u.service, u.program.host) == (service, host) and u.t < until and first_accepted.get(u.build, 0) > order["t"]:
                yield f"{u.program} took up the new {service} {u.build[:12]}, although it had been pinned at {order['t']:.1f}"


@rule("D173")
def unmerged_code_stays_on_its_hosts(r: Record) -> Iterator[str]:
    for p in r.programs:
        for ref in (name for name in p.changes if name.startswith("try")):
            if not any(p.host in e["args"] for e in r.orders("try", "api", ref, kind="sent")):
                yield f"{p}, has the unmerged {ref}"
            if any(x["release"]["build"] == p.build for x in r.releases("api")):
                yield f"the unmerged {ref} became stable"


@rule("D108")
def held_commits_do_not_ship(r: Record) -> Iterator[str]:
    """Neither in the backend nor in the frontend after it."""
    names = {e["id"]: e["name"] for e in r.of["change"]}
    for order in (e for e in r.orders("hold") if e["fate"] == "ok"):
        name, lost = names[order["args"][2]], r.lost_at(order["since"], order["t"])
        until = min(lost, r.held_until(order, r.orders("free", *order["args"][1:], kind="sent")))
        for x in r.rollouts.values():
            if name in r.changes.get(x["release"]["build"], ()) and not x.get("tryoutOf") and order["t"] < r.time(x["accepted"]) < until:
                yield f"{r.name(x)} has {name}, which had been held at {order['t']:.1f}"


@rule("D105")
def releases_lack_nothing_that_was_live(r: Record) -> Iterator[str]:
    """That includes the change of a hotfix."""
    for service in "api", "web":
        releases = r.releases(service)
        for i, x in enumerate(releases):
            for before in (y for y in releases[:i] if standing(r, y) and not undone_unseen(r, y)):
                if lost := r.changes.get(before["release"]["build"], frozenset()) - r.changes.get(x["release"]["build"], frozenset()):
                    yield f"{r.name(x)} lacks {sorted(lost)}, which {before['id']} had made live"
                    break


def undone_unseen(r: Record, x: Event) -> bool:
    """Whether its success, or a rollback of it, came just before the logs were lost."""
    times = [x["ending_shown"]] + [e["t"] for e in r.orders("rollback", kind="sent") if e["t"] > x["ending_shown"]]
    return any(0 < loss["t"] - t < GOAL_TRAVELS * (t != x["ending_shown"]) + 2 for loss in r.of["loss"] for t in times)


@rule("D150")
def a_frozen_fleet_starts_no_rollout(r: Record) -> Iterator[str]:
    """Each service stays frozen if a restore loses the order."""
    for order in (e for e in r.orders("freeze", "--fleet") if e["fate"] == "ok"):
        lost = r.lost_at(order["since"], order["t"])
        until = r.held_until(order, [e for e in r.orders("thaw", kind="sent") if "--fleet" in e["args"] or e["t"] > lost])
        until = min(until, lost) if lost < order["t"] + 2 else until
        for x in r.rollouts.values():
            if order["t"] < r.time(x["accepted"]) < until and x.get("waves") and not x.get("restart") and not x["release"].get("hotfixCommit"):
                yield f"{r.name(x)} began {r.time(x['accepted']) - order['t']:.1f} s into a freeze of the fleet"


@rule("D151")
def restarts_replace_programs(r: Record) -> Iterator[str]:
    for x in (x for x in r.successes() if x.get("restart") and not r.is_adopted(x)):
        accepted, decided = r.time(x["accepted"]), r.time(x["ending"]["decided"])
        fresh = {p.host for p in r.programs if p.build == x["release"]["build"] and accepted - 0.02 < p.born < decided} & r.counted
        if len(fresh) < x["ending"]["healthyCount"]:
            yield f"the restart {x['id']} succeeded on {x['ending']['healthyCount']} hosts, and only {sorted(fresh)} have new programs"


# The order of services

@rule("D140")
def frontends_wait_for_their_backend(r: Record) -> Iterator[str]:
    live: dict[str, float] = {}
    for x in reversed([x for x in r.successes("api") if not x.get("tryoutOf")]):
        live |= dict.fromkeys(r.changes.get(x["release"]["build"], ()), 0.0 if r.is_adopted(x) else r.time(x["ending"]["decided"]))
    for p in (p for p in r.programs if p.service == "web"):
        if early := [name for name in p.changes if "api" in r.touches[name] and p.born + 0.02 < live.get(name, math.inf)]:
            yield f"{p}, has {early}, which was not live in the backend"


@rule("D142")
def no_frontend_succeeds_ahead_of_its_backend(r: Record) -> Iterator[str]:
    """After a rollback of the backend, the frontend ships only together with what that has again."""
    for x in r.releases("web"):
        accepted = r.time(x["accepted"])
        backends = [y for y in r.successes("api") if not y.get("tryoutOf") and not y.get("restart") and y.get("withdrawal_shown", math.inf) > accepted
                    and (r.is_adopted(y) or r.time(y["ending"]["decided"]) < accepted)]
        had = {name for y in backends for name in r.changes.get(y["release"]["build"], ())}
        if ahead := [name for name in r.changes.get(x["release"]["build"], ()) if "api" in r.touches[name] and name not in had]:
            yield f"{r.name(x)} has {ahead}, which the backend had lost"


@rule("D143")
def frontends_go_back_first(r: Record) -> Iterator[str]:
    """Once a host has left a backend that was withdrawn, no frontend that can hear of it still serves what that host has lost."""
    withdrawn = {x["release"]["build"]: r.time(x["withdrawal"]["ordered"]) for x in r.releases("api") if "withdrawal" in x}
    for host in r.counted:
        served = [p for p in r.programs if (p.service, p.host) == ("api", host) and p.served < math.inf]
        for old, new in itertools.pairwise(served):
            ordered = withdrawn.get(old.build, math.inf)
            if ordered > new.born or r.troubled(host, ordered - 5, new.served) or r.lost_at(ordered, new.served) < new.served:
                continue
            for e in (e for frontend in r.counted for e in r.answers["web", frontend] if 0.5 < e["since"] - new.served < 3):
                needs = r.changes.get(e.get("build", ""), frozenset()) & old.changes - new.changes
                if needs and not r.troubled(e["host"], ordered - 5, e["t"]):
                    yield f"{new}, lacks {sorted(needs)}, which the frontend on {e['host']} still served at {e['since']:.1f}"
                    break


def migrations(r: Record) -> list[Program]:
    return [p for p in r.programs if p.service == "schema"]


@rule("D141")
def migrations_run_once_and_in_turn(r: Record) -> Iterator[str]:
    """Each build has one migration more than the one before. A retry is ordered only for a build that never started."""
    for before, p in itertools.pairwise(migrations(r)):
        if not before.changes < p.changes or len(p.changes - before.changes) > 1 or p.born + 0.02 < before.alive:
            yield f"{p}, with {sorted(p.changes - before.changes)} more and {sorted(before.changes - p.changes)} less, followed {before}"


@rule("D140")
def code_waits_for_its_migration(r: Record) -> Iterator[str]:
    resolved = [e["t"] for e in r.orders("resolve", "schema", "--done", kind="sent")]
    done: dict[str, float] = {}
    for run in reversed(migrations(r)):
        done |= dict.fromkeys(run.changes, min([run.done, *(t for t in resolved if t > run.born)]))
    for p in (p for p in r.programs if p.service in ("api", "web")):
        if early := [name for name in p.changes if "schema" in r.touches.get(name, []) and p.born + 0.02 < done.get(name, math.inf)]:
            yield f"{p}, has {early} before its migration"


# Answers

@rule("D42")
def live_commits_are_in_a_standing_release(r: Record) -> Iterator[str]:
    for e in (e for e in r.of["stage"] if e["stage"] == "live"):
        releases = [x for x in r.successes(e["service"]) if not x.get("tryoutOf") and not x.get("restart")
                    and x.get("withdrawal_shown", math.inf) > e["since"] and (r.is_adopted(x) or r.time(x["ending"]["decided"]) < e["t"])]
        resolved = e["service"] == "schema" and any(e["name"] in p.changes and p.born < e["t"] for p in migrations(r))
        if not resolved and not any(e["name"] in r.changes.get(x["release"]["build"], ()) for x in releases):
            yield f"`where` said at {e['t']:.1f} that {e['name']} is live in {e['service']} ({e['why']}), and no standing release has it"


@rule("D62")
def orders_are_answered_truly(r: Record) -> Iterator[str]:
    """The audit record has no order that was refused. It has those that were confirmed, unless a restore has given them up."""
    for audit in r.of["audit"][-1:]:
        text = "\n".join(audit["lines"])
        for e in (e for e in r.of["ordered"] if e["t"] < audit["since"]):
            if e["fate"] == "refused" and e["key"] in text:
                yield f"`{' '.join(e['args'])}` ({e['key']}) exited with {e['code']}, and has run"
            changes_something = e["args"][0] in ("pin", "hold", "rollback", "freeze", "hotfix", "restart", "resolve") and "--each" not in e["args"]
            if e["fate"] == "ok" and changes_something and e["key"] not in text and r.lost_at(e["since"], e["t"]) == math.inf:
                yield f"`{' '.join(e['args'])}` ({e['key']}) was confirmed, and the audit record lacks it"
