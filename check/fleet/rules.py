"""Judges a record against the promises. It sees only what clients, operators and the test program wrote down."""
import bisect, collections, copy, itertools, json, math
from collections.abc import Iterator

from harness.record import Finding, false_facts

SOUND = ("ok", "slow", "pool", "saver", "lock", "shy")
CUT_OFF = "B15 against B22: the host could reach nobody who knew, and had nothing else to run"

# Each slack grows by the time for which the machine is seen to have stalled.
EXEC_SLACK = 0.5  # from exec to the program's first reading of the clock
FIRST_SLACK = 1.0  # from a switch to the next client
DEADLINE_SLACK = 10  # for an election. A deadline of 45 minutes has a minute for that, and one of 40 s has only 5 s.
PROOF_LIFE = 3
STILL_SERVING = 1  # An answer so soon after a start is from a program that ran before it.
RETURN_SLACK = 10  # for a host that is back to be counted again


class Record:
    def __init__(self, events):
        self.of, self.requests = collections.defaultdict(list), collections.defaultdict(list)
        for e in events:
            self.of[e["k"]].append(e)
        for q in self.of["request"]:
            self.requests[q["host"]].append(q)
        self.hosts, self.wall, self.end = self.of["fleet"][0]["hosts"], self.of["fleet"][0]["wall"], events[-1]["t"]
        self.mode = {e["v"]: e["mode"] for e in self.of["version"]}
        self.version = {e["build"]: e["v"] for e in self.of["start"] if e["v"] in self.mode}
        self.rollouts, self.accepted, self.ended, self.withdrawn = {}, {}, {}, {}  # the last three: when that was first shown
        for e in self.of["rollout"]:
            r = e["rollout"]
            known = self.rollouts.setdefault(r["id"], dict(r))
            for key, shown in [("id", self.accepted), ("ending", self.ended), ("withdrawal", self.withdrawn)]:
                if key in r and r["id"] not in shown:
                    shown[r["id"]] = e["t"]
                    known.update(r)
            if "ending" not in known and len(r.get("waves", [])) >= len(known.get("waves", [])):
                known.update(r)
            for v in self.of["version"]:
                if 0 <= int(r["release"]["sizeBytes"]) - v["size"] < 100:
                    self.version.setdefault(r["release"]["build"], v["v"])
        self.stalls, self.outages = self.spans("stall"), self.spans("outage")
        self.kept = {id: loss["t"] for loss in self.of["kept"] if (id := self._recorded_again(loss))}

    def _recorded_again(self, loss: dict) -> str | None:
        """A restore has lost the success of a version that hosts run. Returns the one rollout in which `keep` records that again."""
        later = [id for id, r in self.rollouts.items() if self.version.get(r["release"]["build"]) == loss["v"] and self.accepted[id] > loss["t"]]
        return later[0] if later and not self.rollouts[later[0]].get("waves") else None

    def time(self, stamp):
        """Returns a stamp's true time. Wall clocks are wrong only by whole hours, and a scenario lasts less than one."""
        t = int(stamp["wallUnixMs"]) / 1000 - self.wall
        return t - 3600 * math.ceil((t - self.end - 60) / 3600)

    def spans(self, kind, test=lambda e: True):
        ends = {e["since"]: self.end if e.get("open") else e["t"] for e in self.of[kind] if test(e)}
        return sorted(ends.items())

    def late(self, t, limit, slack):
        """Whether t is after the limit by more than the slack and the machine's stalls explain."""
        return t > limit + slack and t > limit + slack + overlap(self.stalls, limit - 2, t)

    def name(self, r):
        return f"rollout {r['id']} ({self.version.get(r['release']['build'], r['service'])})"

    def of_service(self, service="app"):
        return sorted((r for r in self.rollouts.values() if r["service"] == service), key=lambda r: int(r["release"]["sequence"]))

    def undone(self, r):
        """Returns when it was first shown that a rollout was rolled back or withdrawn, or infinity."""
        return self.ended[r["id"]] if outcome(r) == "OUTCOME_ROLLED_BACK" else self.withdrawn.get(r["id"], math.inf)

    def opened(self, r):
        if r["id"] in self.kept:
            return self.kept[r["id"]]
        # A wave of a rollout that nobody saw end may have opened unseen.
        return self.time(r["waves"][0]["opened"]) if r.get("waves") else math.inf if "ending" in r else self.time(r["accepted"])

    def superseded(self, r, t):
        return any(outcome(s) == "OUTCOME_SUCCEEDED" and int(s["release"]["sequence"]) > int(r["release"]["sequence"])
                   and self.late(t, self.ended[s["id"]], EXEC_SLACK)
                   and ("withdrawal" not in s or t < self.time(s["withdrawal"]["ordered"])) for s in self.of_service(r["service"]))

    def standing(self, v, t, slack=EXEC_SLACK):
        """Returns the rollouts of a version that had opened a wave by t, and had not been undone."""
        return [r for r in self.rollouts.values() if self.version.get(r["release"]["build"]) == v
                and self.opened(r) - 0.01 <= t and not self.late(t, self.undone(r), slack)]

    def last_undone(self, v, t):
        return max((r for r in self.rollouts.values() if self.version.get(r["release"]["build"]) == v and self.opened(r) <= t
                    and self.undone(r) < t), key=self.undone, default=None)

    def exclusions(self) -> list[tuple[str, float, float]]:
        """Returns each host that an order may have excluded, with the times from and until which it may have been."""
        by_name = [(o["body"]["name"], o["since"], math.inf) for o in self.of["order"]
                   if o["body"].get("action") == "ACTION_EXCLUDE" and o["fate"] != "refused"]
        return by_name + [(host, *span) for host in self.hosts for span in self.spans("excluded", lambda e: host in e["hosts"])]

    def excluded(self, since: float, until: float) -> set[str]:
        return {host for host, a, b in self.exclusions() if a < until and since < b}

    def could_not_know(self, host, r, t):
        """Whether starting r's build at t is P4's exception: a success, withdrawn while the host was out of reach."""
        away = self.spans("cutoff", lambda e: host in e["hosts"]) + self.outages
        forgot = max([self.undone(r)] + [e["t"] for e in self.of["fault"] if e["what"] == "old disk" and host in e["on"] and e["t"] < t])
        heard = any(e["host"] == host and forgot + EXEC_SLACK < e["t"] < t and e["build"] != r["release"]["build"]
                    and not overlap(away, e["t"] - 20, e["t"]) for e in self.of["start"])
        was_down = any(e["host"] == host and t - 600 < e["t"] < t for e in self.of["exit"])
        return outcome(r) == "OUTCOME_SUCCEEDED" and was_down and not heard and overlap(away, t - 20, t) > 1


def outcome(r):
    return r.get("ending", {}).get("outcome")


def overlap(spans, since, until):
    return sum(max(0, min(b, until) - max(a, since)) for a, b in spans)


def one_ending(rec):
    for e in rec.of["rollout"]:
        r, first = e["rollout"], rec.rollouts[e["rollout"]["id"]]
        for key in ["ending", "withdrawal"]:
            if key in r and r[key] != first[key]:
                yield Finding("P1", f"the {key} of {rec.name(r)} changed: {first[key]} became {r[key]}")
    for id, r in rec.rollouts.items():
        deadline, accepted, ended = int(r["policy"]["deadlineMs"]) / 1000, rec.accepted[id], rec.ended.get(id, rec.end)
        if rec.late(ended - overlap(rec.outages, accepted, ended), accepted + deadline, DEADLINE_SLACK):
            yield Finding("P1", f"{rec.name(r)} had no ending {ended - accepted:.0f} s after it was accepted, and its deadline is {deadline:.0f} s")
        if "ending" not in r:
            continue
        if outcome(r) not in ("OUTCOME_SUCCEEDED", "OUTCOME_ROLLED_BACK") or not r["ending"].get("reason"):
            yield Finding("P1", f"{rec.name(r)} has no clear ending: {r['ending']}")
        took = ended - rec.time(r["accepted"])
        if r["ending"].get("cause") in ("CAUSE_DEADLINE", "CAUSE_UNCONFIRMED") and took < deadline - min(60, max(5, deadline / 10)) - 5 and not (
                rec.of["elsewhere"] and overlap(rec.outages, accepted - 1, ended)):
            yield Finding("P1", f"{rec.name(r)} was out of time after {took:.0f} s of {deadline:.0f}: {r['ending']['reason']}")
    for service in {r["service"] for r in rec.rollouts.values()}:
        for before, after in zip(rec.of_service(service), rec.of_service(service)[1:]):
            if "ending" in before and int(before["ending"]["ended"]["fleetMs"]) > int(after["accepted"]["fleetMs"]):
                yield Finding("P1", f"{rec.name(before)} and {rec.name(after)} ran at the same time")


def nothing_is_lost(rec):
    for read in rec.of["read"]:
        for key, shown in [("accepted", rec.accepted), ("ended", rec.ended), ("withdrawn", rec.withdrawn)]:
            for id in shown.keys() - read[key]:
                if shown[id] < read["since"]:
                    yield Finding("P10", f"{id} had been shown as {key}, and {read['at']} later answered without that")
    for e in rec.of["died"]:
        if not e["excused"]:
            yield Finding("P10", f"{e['node']} exited by itself: {e['why']}")
    unsound = {e["v"] for e in rec.of["unsound"]}
    for r in rec.rollouts.values():
        v = rec.version.get(r["release"]["build"])
        if r.get("ending", {}).get("cause") == "CAUSE_VERDICT" and rec.mode.get(v) in SOUND and v not in unsound:
            yield Finding("P10", f"the sound {v} was barred: {r['ending']['reason']}")


def verified_bytes(rec):
    for e in rec.of["corrupt"]:
        yield Finding("P2", f"{e['host']} ran {e['v']} with damaged files")


def atomic_switch(rec):
    for host, requests in rec.requests.items():
        excuses = rec.spans("excuse", lambda e: host in e["hosts"])
        # A host is excused from a power cut, or the death of a program, until it serves again. `due` bounds that time.
        for e in rec.of["down"] + [e for e in rec.of["exit"] if e.get("killed") or rec.mode.get(e["v"]) not in SOUND]:
            if e["host"] == host:
                excuses.append((e["t"] - 0.5, next((q["since"] for q in requests if q["v"] and q["since"] > e["t"] + 0.5), rec.end)))
        failed = [q for q in requests if q["error"] and not any(a <= q["t"] and q["since"] <= b for a, b in excuses)]
        if failed:
            last = next((e["what"] for e in reversed(rec.of["fault"]) if host in e["on"] and e["t"] <= failed[0]["t"]), "none")
            yield Finding("P3", f"{len(failed)} requests to {host} failed: {dict(collections.Counter(q['error'] for q in failed))}; "
                                f"the first at {failed[0]['t']:.1f}, and the last fault there was: {last}")


def one_at_a_time(rec):
    exits = {(e["host"], e["pid"]): e["t"] for e in reversed(rec.of["exit"])}
    for host in rec.hosts if rec.of["stop-first"] else []:
        starts = [e for e in rec.of["start"] if e["host"] == host]
        for before, after in zip(starts, starts[1:]):
            if exits.get((host, before["pid"]), 0) > after["t"]:
                yield Finding("P3", f"{host} started {after['v']} beside {before['v']}, although the service is stop-first")


def only_the_goal(rec):
    for e in rec.of["start"] + rec.of["agent"]:
        host, v, t = e["host"], e["v"], e["t"]
        standing, undone = rec.standing(v, t) or rec.standing(v, e.get("since", t)), rec.last_undone(v, t)
        if not standing and undone:
            yield Finding("P5", f"{host} started {v} {t - rec.undone(undone):.1f} s after its rollback was shown",
                          CUT_OFF if rec.could_not_know(host, undone, t) else None)
        elif not standing:
            yield Finding("P4", f"{host} started {v} before any wave of it had opened")
        elif e["k"] == "start" and "goal_is_lost" not in e and all(rec.superseded(r, t) for r in standing):
            # An older good build is for a host that has nothing healthy.
            for q in rec.requests[host]:
                if t < q["since"] and q["t"] < t + STILL_SERVING and q["v"] != v and rec.mode.get(q["v"]) in SOUND and any(
                        s["host"] == host and s["v"] == q["v"] and s["t"] < t for s in rec.of["start"]) and any(
                        not rec.superseded(r, t) for r in rec.standing(q["v"], t)):
                    yield Finding("P4", f"{host} went back to {v} while it was serving its goal, {q['v']}")
    rollouts = collections.Counter(r["release"]["build"] for r in rec.rollouts.values())
    for r in rec.of_service():
        early = r.get("waves", [])[:len(r["policy"]["wavesPercent"]) - 1]
        if early and "ending" in r and rollouts[r["release"]["build"]] == 1:
            before = rec.time(r["waves"][-1]["opened"]) - 0.01 if len(r["waves"]) > len(early) else math.inf
            starts = [e for e in rec.of["start"] if e["build"] == r["release"]["build"] and e["t"] < before]
            # A host that an operator excludes during the rollout leaves its place to another, from then on.
            excluded = [(host, since) for host, since, _ in rec.exclusions() if since > rec.time(r["accepted"])]
            # It joins no wave after that, so if it starts later, it had a place already.
            placed = {e["host"]: min([e["t"]] + [since for host, since in excluded if host == e["host"]]) for e in reversed(starts)}
            most = max((len({host for host in placed if placed[host] <= t} - {host for host, since in excluded if since < t})
                        for t in placed.values()), default=0)
            if most > max(w["size"] + w.get("extraHosts", 0) for w in early):
                yield Finding("P4", f"{most} hosts started {rec.name(r)} in its early waves, which are {early}")


def final_rollback(rec):
    started = {(e["host"], e["pid"]): e["t"] for e in rec.of["start"]}
    for e in rec.of["first"]:
        began, r = started.get((e["host"], e["pid"]), 0), rec.last_undone(e["v"], e["t"])
        if r and rec.standing(e["v"], began) and not rec.standing(e["v"], e["t"], FIRST_SLACK):
            # Its switch was too late if another version answered a request that was made after the rollback.
            if any(q["v"] not in (None, e["v"]) and rec.late(q["since"], rec.undone(r), 0) and q["t"] < e["t"] for q in rec.requests[e["host"]]):
                yield Finding("P5", f"{e['host']} switched to {e['v']} {e['t'] - rec.undone(r):.1f} s after its rollback was shown")
    for host, requests in rec.requests.items():
        answered = [q for q in requests if q["v"]]
        for before, q in zip(answered, answered[1:]):
            if q["v"] != before["v"] and before["t"] < q["since"] and not rec.standing(q["v"], before["since"], 0) \
                    and not rec.standing(q["v"], q["t"], 0) and (r := rec.last_undone(q["v"], before["since"])):
                if not any(e["host"] == host and e["v"] == q["v"] and not rec.standing(e["v"], e["t"]) for e in rec.of["start"]):
                    yield Finding("P5", f"{host} switched to {q['v']} {q['t'] - rec.undone(r):.1f} s after its rollback was shown")
    for service in {r["service"] for r in rec.rollouts.values()}:
        rollouts = rec.of_service(service)
        for i, r in enumerate(rollouts):
            build = r["release"]["build"]
            barred = ("withdrawal" in r or r.get("ending", {}).get("cause") in ("CAUSE_VERDICT", "CAUSE_OPERATOR")) and \
                build != r.get("previous", {}).get("build")
            for again in rollouts[i + 1:]:
                lifted = any(o["fate"] != "refused" and o["since"] < rec.accepted[again["id"]] and (
                    o.get("body", {}).get("retry") or o.get("args", [""])[0] == "unbar") for o in rec.of["order"] + rec.of["command"])
                if barred and again["release"]["build"] == build and rec.time(again["accepted"]) > rec.undone(r) and not lifted:
                    yield Finding("P5", f"{rec.name(again)} was accepted although its build was barred")


def has_served_a_bake(rec: Record, host: str, r: dict, proved: float) -> bool:
    """Whether a host had a rollout's build ready when it had to prove that, and one program of it had been ready for a whole bake there. If that
    was an earlier one, nothing but power cuts that were not the build's doing has ended it and those after it."""
    decided, bake = rec.time(r["ending"]["decided"]), int(r["policy"].get("bakeMs", 0)) / 1000
    exits = {e["pid"]: e for e in reversed(rec.of["exit"]) if e["host"] == host and e["t"] < proved}
    pids = {e["pid"] for e in rec.of["start"] if e["host"] == host and e["build"] == r["release"]["build"]}
    ready = {e["pid"]: e["t"] for e in rec.of["ready"] if e["host"] == host and e["pid"] in pids and not rec.late(e["t"], decided, 0.05)}
    failed = max((exits[pid]["t"] for pid in pids & exits.keys() if not exits[pid].get("power_cut")), default=0)
    return bool(ready.keys() - exits.keys()) and any(
        ended > failed and not rec.late(since, ended - bake, 0.05) for pid, since in ready.items() for ended in [exits.get(pid, {"t": decided})["t"]])


def wrongly_uncounted(rec: Record, r: dict, excluded: set[str]) -> Iterator[str]:
    """A success does without a host only for an order, or for a rule of the service file that has been true of it for the rule's time."""
    ending, rule = r["ending"], r["policy"].get("ignoreSilent", {})
    accepted, decided = rec.time(r["accepted"]), rec.time(ending["decided"])
    silent_after, slow_after = int(rule.get("afterMs", 0)) / 1000, int(r["policy"].get("ignoreSlowAfterMs", 0)) / 1000

    def struck(host: str, since: float) -> float:
        """A span is recorded only once its fault is in place."""
        return max((e["t"] for e in rec.of["fault"] if host in e["on"] and e["t"] <= since), default=since)

    def were(kind: str, lasting: float = 0) -> set[str]:
        return {host for host in rec.hosts for a, b in rec.spans(kind, lambda e: host in e["hosts"]) if a < decided and accepted - RETURN_SLACK < b
                and min(b + RETURN_SLACK, decided) - (struck(host, a) if kind == "silent" else a) >= lasting}

    may_be = {"excluded": excluded, "left": were("left"), "ignored": were("silent", silent_after) if rule else set(),
              "slow": were("slow", slow_after) | were("silent", slow_after) if 0 < slow_after <= decided - accepted else set()}
    for kind, hosts in may_be.items():
        if wrong := set(ending.get(kind, [])) - hosts:
            yield f"had no cause to take {sorted(wrong)} as {kind}"
    most = rule.get("max", {})
    if len(ending.get("ignored", []) + ending.get("slow", [])) > max(most.get("hosts", 0), most.get("percent", 0) * len(rec.hosts) / 100):
        yield f"ignored more than {most}"


def wrong_shares(rec: Record, r: dict) -> set[int | None]:
    """Returns what a success was wrongly shown with as the number of all hosts. One that the previous version may have decided can have none."""
    decided = rec.time(r["ending"]["decided"])
    is_previous = {e["name"]: e["previous"] for e in rec.of["controller"] if e["t"] < decided}
    shown = {e["all_count"] for e in rec.of["rollout"] if e["rollout"]["id"] == r["id"] and "ending" in e["rollout"] and "all_count" in e}
    return shown - {len(rec.hosts)} - ({None} if any(is_previous.values()) else set())


def exact_success(rec):
    for r in rec.rollouts.values():
        if outcome(r) != "OUTCOME_SUCCEEDED" or r["id"] in rec.kept:
            continue  # `keep` records a lost success again, without its counts.
        decided = rec.time(r["ending"]["decided"])
        outsiders = {host for e in rec.of["outsiders"] for host in e["hosts"]}
        excluded = rec.excluded(rec.time(r["accepted"]), decided)
        by_rules = {host for kind in ["ignored", "slow", "left"] for host in r["ending"].get(kind, [])}
        counted = set(rec.hosts) - outsiders - by_rules - (excluded if rec.of["fleet"][0].get("previous") else set(r["ending"].get("excluded", [])))
        if not outsiders and (shares := wrong_shares(rec, r)):
            yield Finding("P6", f"{rec.name(r)} succeeded, and gives its share of {shares} hosts")
        for why in wrongly_uncounted(rec, r, excluded):
            yield Finding("P6", f"{rec.name(r)} succeeded, and {why}: {r['ending']['reason']}")
        proved = decided - PROOF_LIFE - 1 - overlap(rec.stalls, decided - 10, decided)
        missing = {h for h in counted for a, b in rec.spans("silent", lambda e: h in e["hosts"]) if a < proved and decided < b}
        if r["service"] == "app":
            missing |= {host for host in counted if not has_served_a_bake(rec, host, r, proved)}
        listed = {m["name"] for m in r["ending"].get("missing", []) if m.get("reason")}
        if len(missing | listed) > len(counted) // 200 or missing - listed:
            yield Finding("P6", f"{rec.name(r)} succeeded and lists {sorted(listed)} as missing; {sorted(missing)} had not been healthy on it through the bake")
        if not len(counted) <= r.get("hostCount", 0) == r["ending"].get("healthyCount", 0) + len(listed) <= len(rec.hosts):
            yield Finding("P6", f"{rec.name(r)} miscounts {len(counted)} hosts: {r['ending']['reason']}, and {len(listed)} are listed")


def rollouts_of_secrets(rec: Record) -> set[str]:
    """Gives each order that rolls a secret out the first rollout of settings after it that no other has."""
    first_sent = {e["key"]: e["since"] for e in reversed(rec.of["order"])
                  if e["method"] == "SetSecret" and e["body"].get("rollOut") and e["fate"] != "refused"}
    taken: set[str] = set()
    for sent in sorted(first_sent.values()):
        taken.update([id for id, r in rec.rollouts.items() if "settingsOnly" in r and rec.accepted[id] > sent and id not in taken][:1])
    return taken


def true_answers(rec):
    """An order that was refused never runs, one that was confirmed has run, and none runs twice."""
    attempts, allowed = collections.defaultdict(list), collections.defaultdict(set)
    returned = {e["since"] for e in rec.of["command"]}
    for e in rec.of["order"] + rec.of["command"] + [e for e in rec.of["sent"] if e["since"] not in returned]:
        attempts[e["key"]].append(e)
        if e["fate"] != "refused":
            allowed[e.get("v") or rec.version.get(e.get("body", {}).get("build"))].add(e["key"])
    for e in rec.of["command"]:
        follows = e["args"][0] in ("ship", "upgrade", "watch")
        expected = {"OUTCOME_SUCCEEDED": 0, "OUTCOME_ROLLED_BACK": 3, None: 0 if "--detach" in e["args"] and e["rollout"] else None}[e["outcome"]]
        if follows and e["code"] in (0, 3) and e["code"] != expected and not (e["code"] == 0 and "--detach" in e["args"]):
            yield Finding("CLI", f"`{' '.join(e['args'])}` exited with {e['code']}, and printed the outcome {e['outcome']}")
    unordered = rec.kept.keys() | rollouts_of_secrets(rec)
    for v in {e["v"] for e in rec.of["version"] if e["by"] != "commit"}:
        ran = [r for r in rec.rollouts.values() if rec.version.get(r["release"]["build"]) == v and r["id"] not in unordered]
        if len(ran) > len(allowed[v]):
            said = [(e["code"], e["text"]) for e in rec.of["command"] if e["v"] == v]
            yield Finding("P8", f"{v} had {len(ran)} rollouts, but only {len(allowed[v])} orders for it were not refused: {said}")
    last = rec.of["last"][-1] if rec.of["last"] else {}
    for key, tries in attempts.items():
        if key and len(answers := {e["rollout"] for e in tries if e["rollout"]}) > 1:
            yield Finding("P8", f"the order {key} was answered with different rollouts: {sorted(answers)}")
        if not tries[0]["reasoned"]:
            continue
        what, fates = tries[0].get("method") or tries[0]["args"][0], {e["fate"] for e in tries}
        effects = {json.dumps(r[part][stamp]) for r in rec.rollouts.values() for part, stamp in [("ending", "ended"), ("withdrawal", "committed")]
                   if key in r.get(part, {}).get("reason", "")}
        times = max(len(effects), sum(key in line for line in last.get("audit") or []))
        if times > (fates != {"refused"}):
            yield Finding("P8", f"the order {key} ({what}) ran {times} times, and its answers were {sorted(fates)}")
        confirmed = any(e["fate"] == "ok" and e["t"] < last.get("since", 0) for e in tries)
        undoes = what in ("Rollback", "rollback", "abort") or tries[0].get("body", {}).get("action") == "ACTION_ABORT"
        undoes &= not {"--secret", "--stop-first"} & set(tries[0].get("args", []))  # Those show only in the audit record.
        if confirmed and (undoes and not effects or last["audit"] and not any(key in line for line in last["audit"])):
            yield Finding("P10", f"the order {key} ({what}) was confirmed, and the history or the audit record lacks it")


def deadlines_and_facts(rec):
    for d in rec.of["due"]:
        limit = d["t"] + d["within"] + 1
        window = [q for h in d["hosts"] for q in rec.requests[h] if d["t"] <= q["since"] and not rec.late(q["t"], limit, overlap(rec.stalls, d["t"], limit))]
        late = sorted(set(d["hosts"]) - {q["host"] for q in window if q["v"] and d["v"] in (None, q["v"])})
        if late:
            got = collections.Counter(q["v"] or q["error"] for q in window if q["host"] in late)
            yield Finding(d["promise"], f"{d['what']}: {' '.join(late[:8])} did not serve {d['v'] or 'anything'} within {d['within']} s; "
                                        f"their clients got {dict(got)}")
    yield from false_facts(rec.of["fact"])


def changes(old, new, path):
    """Yields what an older answer said, and a newer one does not. It may have gained fields."""
    if isinstance(old, dict) and isinstance(new, dict):
        for key, value in old.items():
            yield from changes(value, new.get(key), f"{path}.{key}")
    elif isinstance(old, list) and isinstance(new, list) and len(new) == len(old):
        for i, pair in enumerate(zip(old, new)):
            yield from changes(*pair, f"{path}[{i}]")
    elif new != old:
        yield f"{path} was {str(old)[:200]}, and is {str(new)[:200]}"


def same_past(rec):
    """Whoever leads, and whatever its version, shows all that was final before. Between two orders it shows the same present too."""
    for before, after in zip(rec.of["view"], rec.of["view"][1:]):
        for part in ["past"] + ["present"] * (before["calm"] is not None and before["calm"] == after["calm"]):
            for change in changes(before[part], after[part], part):
                yield Finding("D74", f"between {before['leader']} ({before['when']}) and {after['leader']} ({after['when']}): {change}")


def data_lasts(rec):
    """A program finds in its data folder a byte for each request that an earlier one there has answered."""
    for found in rec.of["found"]:
        starts = [e for e in rec.of["found"] if e["host"] == found["host"] and e["t"] <= found["t"]]
        answered = sum(bool(q["v"]) for e, after in zip(starts, starts[1:]) if e["data"] == found["data"]
                       for q in rec.requests[found["host"]] if e["t"] < q["since"] and q["t"] < after["t"])
        if found["bytes"] < answered:
            yield Finding("D73", f"{found['host']} had confirmed {answered} writes to {found['data']}, and a program found {found['bytes']}")


def hosts_stay(rec: Record) -> Iterator[Finding]:
    for span in rec.of["steady"]:
        others = collections.Counter(f"{q['v']} on {q['host']}" for q in rec.of["request"]
                                     if span["since"] < q["since"] and q["t"] < span["t"] and q["v"] not in (None, span["v"]))
        if others:
            yield Finding(span["promise"], f"{span['what']}: hosts should have stayed on {span['v']}, and clients got {dict(others)}")


def newest_secret(rec: Record) -> Iterator[Finding]:
    for span in rec.of["secret"]:
        for e in rec.of["start"]:
            if span["since"] < e["t"] < span["t"] and e["password"] != span["value"]:
                yield Finding("D50", f"{e['host']} started {e['v']} with the password {e['password']!r}, and the newest is {span['value']!r}")


def counters_add_up(rec: Record) -> Iterator[Finding]:
    """Each order adds one to a counter, and is repeated until it has run unless it was refused. So the answers are 1, 2, 3 and so on, in an
    order that fits real time. A read shows all that was answered or shown before it, and nothing that is later replaced."""
    for name in {e["name"] for e in rec.of["count"]}:
        tries = [e for e in rec.of["count"] if e["name"] == name]
        first_sent = {e["key"]: e["since"] for e in reversed(tries)}
        answers = [(first_sent[e["key"]], e["t"], e["version"]) for e in tries if e["fate"] == "ok"]
        given = collections.Counter(version for _, _, version in answers)
        if twice := [version for version, n in given.items() if n > 1]:
            yield Finding("D54", f"two orders were both told that they had made the versions {twice[:5]} of {name}")
        reads = [(e["since"], e["t"], *e["shown"].get(name, [0, ""])) for e in rec.of["counters"]]
        newest = max([*given, *(version for _, _, version, _ in reads)], default=0)
        if unowned := sorted(set(range(1, newest + 1)) - set(given)):
            yield Finding("D31", f"no order was told of the versions {unowned[:5]} of {name}, so one ran twice, or after its refusal")
        ids: dict[int, str] = {}
        for _, _, version, id in reads:
            if ids.setdefault(version, id) != id:
                yield Finding("D56", f"version {version} of {name} was shown as {ids[version]}, and later as {id}")
        # An order must get more than all that had been seen when it was sent, and a read at least as much.
        seen = sorted((t, version) for _, t, version, *_ in answers + reads)
        highest = [0, *itertools.accumulate((version for _, version in seen), max)]
        for since, found in [(since, version - 1) for since, _, version in answers] + [(since, version) for since, _, version, _ in reads]:
            if found < (known := highest[bisect.bisect(seen, (since,))]):
                yield Finding("D56", f"version {known} of {name} had been seen, and a later call found version {found}")


def services_are_apart(rec):
    for e in rec.of["reach"]:
        if e["reached"] and not e["root"]:
            yield Finding("D71", f"{e['who']} could {e['what']}")


RULES = [one_ending, nothing_is_lost, verified_bytes, atomic_switch, one_at_a_time, only_the_goal, final_rollback, exact_success, true_answers,
         deadlines_and_facts, same_past, data_lasts, hosts_stay, newest_secret, counters_add_up, services_are_apart]


def eras(events):
    """An operator may give up the decisions of a stretch of time, with `restore` or `overrule`. The record is then judged twice: as it was
    when they were lost, and to its end as if they had never been made. All that was decided before that stretch must hold in both."""
    loss = next((e for e in events if e["k"] == "given-up"), None)
    if not loss:
        return [events]
    # The last starts are judged by the answers that followed them.
    before = [e for e in events if e["t"] < loss["t"] + STILL_SERVING * bool(e["k"] == "request" and e["v"])]
    rec = Record(before)
    lost = {id for id, t in rec.accepted.items() if t > loss["since"]}
    builds = {rec.rollouts[id]["release"]["build"] for id in lost}

    def forgotten(e):
        return e is loss or loss["since"] < e["t"] < loss["t"] and (
            e["k"] in ("order", "command", "sent", "view", "rollout", "read", "agent") or e["k"] in ("start", "first") and e["build"] in builds)

    def marked(e):
        """A start in that stretch obeyed a goal that is now lost, such as a withdrawal. The first judgement holds it to that."""
        return {**e, "goal_is_lost": True} if e["k"] == "start" and loss["since"] < e["t"] < loss["t"] else e
    return [before, *eras([marked(e) for e in events if not forgotten(e)])]


def judge(events):
    if not any(e["k"] == "fleet" for e in events):
        return []
    return list(dict.fromkeys(finding for rec in map(Record, eras(events)) for rule in RULES for finding in rule(rec)))


def totals(events):
    kinds = collections.Counter(e["k"] for e in events)
    return collections.Counter(rollouts=len({e["rollout"]["id"] for e in events if e["k"] == "rollout"}), faults=kinds["fault"],
                               orders=kinds["order"] + kinds["command"], starts=kinds["start"], requests=kinds["request"])


def doctored(events):
    """Yields (lie, promise, record): the record of `self-test` with one lie in it, which judge must lay at that promise's door."""
    events = [e for e in events if e["k"] != "stall"]
    rec = Record(events)
    end, rollout = rec.end, {rec.version[r["release"]["build"]]: r for r in rec.rollouts.values()}
    start = {e["v"]: e for e in rec.of["start"] if e["host"] == "h1" or e["v"] == "bad"}
    ship = {e["v"]: e for e in rec.of["command"] if e["v"]}
    rollback = next(e for e in rec.of["order"] if e["method"] == "Rollback" and e["fate"] == "ok")

    def request(t, v=None, error=None):
        return {"k": "request", "host": "h1", "since": t, "t": t + 0.01, "v": v, "error": error}

    def changed(v, change):
        """Returns the record with every view of a version's rollout changed."""
        copies = copy.deepcopy(events)
        for e in copies:
            if e["k"] == "rollout" and e["rollout"]["id"] == rollout[v]["id"]:
                change(e["rollout"])
        return copies

    def shown(v, **changes):
        return {"k": "rollout", "t": end, "at": "c1", "rollout": {**rollout[v], **changes}}

    def without(test):
        return [e for e in events if not test(e)]

    def uncount(r, kind):
        if "ending" in r:
            r["hostCount"] = r["ending"]["healthyCount"] = len(rec.hosts) - 1
            r["ending"][kind] = ["h1"]

    def ignore_under_a_rule(r):
        r["policy"]["ignoreSilent"] = {"afterMs": "10000", "max": {"hosts": 1}}
        uncount(r, "ignored")

    decided = rec.time(rollout["v2"]["ending"]["decided"])
    again = {"id": "again", "accepted": {"fleetMs": "999999999", "wallUnixMs": str(int((end + rec.wall) * 1000))}}
    for lie, promise, record in [
        ("an ending changes", "P1", events + [shown("v1", ending={**rollout["v1"]["ending"], "outcome": "OUTCOME_ROLLED_BACK"})]),
        ("a rollout never ends", "P1", changed("v2", lambda r: r.pop("ending", None)) + [request(end + 200, "v2")]),
        ("a rollout is out of time too soon", "P1", changed("bad", lambda r: r.get("ending", {}).update(cause="CAUSE_DEADLINE"))),
        ("damaged bytes run", "P2", events + [{**start["v1"], "k": "corrupt"}]),
        ("a request is refused", "P3", events + [request(end + 1, error="ConnectionRefusedError")]),
        ("two programs run at once", "P3", events + [{"k": "stop-first", "t": end}]),
        ("a build starts before its wave", "P4", events + [{**start["v2"], "t": rec.of["fleet"][0]["t"]}]),
        ("a host flips back", "P4", events + [{**start["v1"], "t": end + 1}, request(end + 1.1, "v2")]),
        ("a wave is too wide", "P4", events + [{**start["bad"], "host": host} for host in rec.hosts]),
        ("a barred build starts", "P5", events + [{**start["bad"], "t": rec.undone(rollout["bad"]) + 0.6}]),
        ("a withdrawn build starts on a host that is connected", "P5", events + [{**start["withdrawn"], "t": end}]),
        ("a candidate starts on a host that is cut off", "P5", events + [
            {**start["bad"], "host": "h1", "t": end}, {"k": "cutoff", "hosts": ["h1"], "since": 0, "t": end}]),
        ("a barred build takes traffic", "P5", events + [request(end + 1, "bad")]),
        ("a barred build is shipped again", "P5", events + [shown("bad", **again, release={**rollout["bad"]["release"], "sequence": "99"})]),
        ("a success lacks a host", "P6", without(lambda e: (e["k"], e.get("host"), e.get("v")) == ("start", "h1", "v1"))),
        ("a host reboots and never gets ready", "P6", events + [
            {**start["v2"], "k": "exit", "power_cut": True, "pid": 0, "t": decided - 5}, {**start["v2"], "pid": 0, "t": decided - 60},
            {**start["v2"], "k": "ready", "pid": 0, "t": decided - 60}, {**start["v2"], "k": "exit", "power_cut": True, "t": decided - 5},
            {**start["v2"], "pid": 1}]),
        ("a host is ignored too soon", "P6", changed("v2", ignore_under_a_rule) + [
            {"k": "fault", "what": "power cut", "on": ["h1"], "t": decided - 2}, {"k": "silent", "hosts": ["h1"], "since": decided - 2, "t": decided + 0.1}]),
        ("a success gives its share of too few", "P6", [{**e, "all_count": 1} if "all_count" in e else e for e in events]),
        ("a silent host counts as healthy", "P6", events + [{"k": "silent", "hosts": ["h1"], "since": 0, "t": end}]),
        ("a host is excluded unasked", "P6", changed("v2", lambda r: uncount(r, "excluded"))),
        ("a host is ignored without a rule", "P6", changed("v2", lambda r: uncount(r, "ignored"))),
        ("a refused ship runs", "P8", without(lambda e: e["k"] == "command" and e["v"] == "v2") + [{**ship["v2"], "code": 4, "fate": "refused"}]),
        ("a refused rollback runs", "P8", without(lambda e: e.get("key") == rollback["key"]) + [{**rollback, "fate": "refused"}]),
        ("one key gives two rollouts", "P8", events + [{**ship["v2"], "rollout": "another"}]),
        ("a rollback exits with 0", "CLI", events + [{**ship["v2"], "args": ["ship"], "code": 0, "outcome": "OUTCOME_ROLLED_BACK"}]),
        ("a commit never arrives", "P9", events + [{"k": "due", "t": end - 2, "promise": "P9", "v": "none", "within": 1, "what": "", "hosts": ["h1"]}]),
        ("an ending is forgotten", "P10", events + [{"k": "read", "t": end, "since": end, "at": "c1", "accepted": list(rec.rollouts), "ended": [],
                                                     "withdrawn": list(rec.withdrawn)}]),
        ("a confirmed rollback is forgotten", "P10", events + [{**rollback, "key": "key-0-"}]),
        ("a sound build is barred", "P10", changed("bad", lambda r: r.get("ending", {}).update(cause="CAUSE_VERDICT"))),
        ("a node crashes", "P10", events + [{"k": "died", "t": end, "node": "c1", "why": "panic", "excused": False}]),
    ]:
        yield lie, promise, sorted(record, key=lambda e: e["t"])


def doctored_by_kind(events):
    """Yields lies as doctored does, for the rules about kinds of event that only some scenarios have."""
    last, lies = {e["k"]: e for e in events}, []
    end = events[-1]["t"]
    if view := last.get("view"):
        ended = next(key for key in view["past"] if key.startswith("rollout"))
        lies += [(lie, "D74", events + [{**view, "t": end, "calm": "lie"}, {**view, "t": end, "calm": "lie", **changes}]) for lie, changes in [
            ("a leader forgets a rollout", {"past": {key: value for key, value in view["past"].items() if key != ended}}),
            ("an old entry replays to another result", {"past": {**view["past"], ended: {**view["past"][ended], "hostCount": -1}}}),
            ("two controllers differ", {"present": {}})]]
    if loss := last.get("given-up"):
        kept = next(e["rollout"] for e in events if e["k"] == "rollout" and "ending" in e["rollout"])
        lost = next(e for e in reversed(events) if e["k"] == "start" and e["t"] < loss["t"])
        lies += [("more is lost than was given up", "P10", [
            {**e, "ended": [id for id in e["ended"] if id != kept["id"]]} if e["k"] == "read" and e["t"] > loss["t"] else e for e in events])]
        oldest = next(e for e in events if e["k"] == "start" and e["host"] == lost["host"])
        answer = {**last["request"], "host": lost["host"], "v": lost["v"], "error": None, "since": loss["t"] + 0.1, "t": loss["t"] + 0.2}
        lies.append(("a host flips back just before the loss", "P4", events + [{**oldest, "t": loss["t"] - 0.001}, answer]))
        if "kept" not in last:
            lies.append(("a goal that was given up is obeyed later", "P4", events + [{**lost, "t": loss["t"] + 0.01}]))
    if loss := last.get("kept"):
        start = next(e for e in events if e["k"] == "start" and e["v"] == loss["v"] and e["host"] == last["start"]["host"])
        shown = next(e for e in reversed(events) if e["k"] == "rollout" and e["rollout"]["release"]["build"] == start["build"])
        request = {**last["request"], "host": start["host"], "v": last["start"]["v"], "since": end + 30.1, "t": end + 30.2}
        lies += [("a host flips back to the build that was kept", "P4", events + [{**start, "t": end + 30}, request]),
                 ("the build that was kept succeeds again without hosts", "P6", events + [
                     {**shown, "t": end, "rollout": {**shown["rollout"], "id": "again"}}])]
    if rolled := next((e for e in events if e["k"] == "rollout" and "settingsOnly" in e["rollout"] and "secret" in last), None):
        other = next(e["rollout"] for e in reversed(events) if e["k"] == "rollout" and "ending" in e["rollout"]
                     and e["rollout"]["release"]["build"] != rolled["rollout"]["release"]["build"])
        lies.append(("one secret is rolled out on two builds", "P8", events + [
            {**rolled, "t": end, "rollout": {**other, "id": "again", "settingsOnly": True}}]))
    if last["fleet"].get("previous") and any(e.get("all_count") for e in events):
        lies.append(("a success after the upgrade gives no share", "P6", [{**e, "all_count": None} if "all_count" in e else e for e in events]))
    if span := last.get("steady"):
        t = (span["since"] + span["t"]) / 2
        lies.append(("a host leaves its build", span["promise"], events + [{**last["request"], "since": t, "t": t, "v": "another"}]))
    if span := last.get("secret"):
        lies.append(("an old password returns", "D50", events + [{**last["start"], "t": span["t"] - 0.01, "password": "old"}]))
    if order := last.get("count"):
        done = next(e for e in events if e["k"] == "count" and e["fate"] == "ok")
        read = last["counters"]
        lies += [("a confirmed order is lost", "D54", events + [{**done, "key": "another"}]),
                 ("a refused order runs", "D31", [{**e, "fate": "refused"} if e is done else e for e in events]),
                 ("a read is stale", "D56", events + [{**read, "since": end, "t": end, "shown": {}}]),
                 ("a read shows what is never committed", "D56", events + [
                     {**read, "shown": {**read["shown"], order["name"]: [read["shown"][order["name"]][0], "another"]}}])]
    if found := last.get("found"):
        lies.append(("a data folder is emptied", "D73", events + [{**found, "t": end, "bytes": 0}]))
    if reach := last.get("reach"):
        lies.append(("a service reaches another", "D71", events + [{**reach, "reached": True, "root": False}]))
    for lie, promise, record in lies:
        yield lie, promise, sorted(record, key=lambda e: e["t"])


def lies_missed(events, doctor):
    lies = list(doctor(events))
    honest = lies and set(judge(events))
    return [lie for lie, promise, record in lies if promise not in {f.promise for f in set(judge(record)) - honest if not f.conflict}], len(lies)
