"""Judges a scenario's record. It knows only what clients, programs, git and the API have shown. Ids are those of ../PROMISED.md."""
import bisect, collections, re
from collections.abc import Iterator

from harness.record import Finding, false_facts

NOT_YET = "waiting", "building", "built", "canary", "staged", "held", "withdrawn", "failed", "at_gate", "not_reached"


class Record:
    def __init__(self, events):
        self.of, self.answers = collections.defaultdict(list), collections.defaultdict(list)
        for e in events:
            self.of[e["k"]].append(e)
            if e["k"] == "request" and e["v"]:
                self.answers[e["host"]].append(e)
        self.changes = {e["id"]: e for e in self.of["change"]}
        self.named = {e["name"]: e for e in self.of["change"]}
        self.bad = {e["name"] for e in self.of["change"] if not e["sound"]}
        self.fixes = {e["name"]: e["fixes"] for e in self.of["change"] if e.get("fixes")}
        self.rules = {e["name"]: e for e in self.of["rule"]}
        self.counted = [e for e in self.of["host"] if not e["canary"]]
        self.end = (self.of["end"] or [{"log": [], "tip": None}])[0]
        self.reverts = [(entry.split()[0], re.findall(r"This reverts commit (\w+)", entry))
                        for entry in self.end["log"] if entry.split()[1] == "Fleetwave"]

    def name(self, id):
        return self.changes[id]["name"] if id in self.changes else "Fleetwave's revert " + id[:7]

    def sound(self, id):
        return self.changes.get(id, {"sound": True})["sound"]

    def has_bad(self, version):
        names = set((version or "").split())
        return self.bad & names - {bad for fix, bad in self.fixes.items() if fix in names}

    def around(self, host, since, t, margin=0):
        """Returns a host's answers from just before one time to just after another, or none if it gave none near both."""
        answers = self.answers[host]
        first = bisect.bisect_right(answers, since - margin, key=lambda e: e["t"]) - 1
        last = bisect.bisect_left(answers, t, key=lambda e: e["since"])
        near = first >= 0 and last < len(answers) and answers[first]["t"] > since - margin - 5 and answers[last]["t"] < t + 5
        return answers[first:last + 1] if near else []

    def happened(self, kind, since, t, test=lambda e: True):
        return any(since <= e["t"] <= t and test(e) for e in self.of[kind])

    def excused(self, host, since, t):
        return any(host in x["hosts"] and t >= x["since"] and since <= x["t"] for x in self.of["excuse"])

    def places(self, where):
        """Yields each counted host, and what an answer of `where` says of the commit in that host's stage."""
        stages = ([e["stages"] for e in self.of["stages"] if e["t"] < where["t"]] or [[]])[-1]
        for host in self.counted:
            selects = lambda stage: all(host[key] in (want if isinstance(want, list) else [want]) for key, want in stage.get("hosts", {}).items())
            stage = next((i for i, stage in enumerate(stages) if selects(stage)), len(stages) - 1)
            staged = stages and len(where["stages"]) == len(stages) and where["stage"] in ("live", "at_gate", "rolling_out")
            if host["t"] < where["since"] - 5:
                yield host["name"], where["stages"][stage] if staged and where["stage"] != "live" else where["stage"]


def no_sound_commit_is_blamed_or_reverted(r):
    """With builds from CI, a commit may be named together with earlier ones that have no build, if one of those is bad. So may one
    whose build CI has reported as failed."""
    blamed = {e["commit"]["id"]: e["commit"]["culpritBecause"] for e in r.of["commit"] if e["commit"].get("culpritBecause")
              and not e["commit"]["culpritBecause"].endswith("reported that its build failed")
              and all(map(r.sound, [e["commit"]["id"]] + e["commit"].get("otherCandidates", [])))}
    if blamed:
        yield Finding("D38", f"sound commits were named as culprits: {', '.join(map(r.name, blamed))}; the first because "
                             f"{' '.join(next(iter(blamed.values())).split())[:200]}")
    if wrong := [ids[0] for _, ids in reversed(r.reverts) if r.sound(ids[0])]:
        yield Finding("D37", f"sound commits were reverted as culprits: {', '.join(map(r.name, wrong))}")
    for id, n in collections.Counter(ids[0] for _, ids in r.reverts).items():
        if n > 1:
            yield Finding("D41", f"{r.name(id)} was reverted {n} times")


def no_sound_build_is_barred(r):
    """An operator may bar any build. So may a verdict on an earlier release in a later stage, which takes all after it."""
    for bar in r.of["bar"] if "any build may be barred" not in r.rules else []:
        starts = [e for e in r.of["start"] if e["build"] == bar["build"]]
        if starts and not r.has_bad(starts[0]["v"]) and not re.match("rolled back by|withdrawn because", bar["reason"]):
            yield Finding("D38", f"the sound build ({starts[0]['v'][-40:]}) was barred: {bar['reason'][:200]}")


def barred_builds_never_start(r):
    """The bar was committed before it was seen, and the time is the one at which the kernel made the process."""
    barred = {e["build"]: e["t"] for e in r.of["bar"]}
    lifted = min([e["since"] for e in r.of["cli"] if e["args"][0] == "unbar" or "--retry" in e["args"]], default=float("inf"))
    for e in r.of["start"]:
        if barred.get(e["build"], lifted) < e["born"] < lifted:
            yield Finding("B15", f"{e['host']} started ({e['v'][-40:]}) {e['born'] - barred[e['build']]:.1f} s after its bar was shown")
            return


def releases_name_what_they_lack(r: Record) -> Iterator[Finding]:
    """A release's program has every change of its commit, but for those that the release names, which it has not."""
    versions = {e["build"]: set(e["v"].split()) for e in r.of["start"]}
    for release in {e["rollout"]["id"]: e["rollout"]["release"] for e in r.of["rollout"]}.values():
        if release.get("commit") in r.changes and release["build"] in versions:
            named = {r.name(id) for id in release.get("without", [])}
            has, expected = versions[release["build"]], set(r.changes[release["commit"]]["v"].split()) - named
            if expected - has or named & has:
                yield Finding("D105", f"the release of {r.name(release['commit'])} without {sorted(named)} has {sorted(has)}")


def only_failed_commits_are_left_out(r: Record) -> Iterator[Finding]:
    """A lost round is a commit's second failure. Commits are read apart from rollouts, so their reasons may be seen a little later."""
    def has_reason(commit: dict) -> bool:
        needs_another = commit.get("hold", {}).get("needs")
        undone = commit.get("revertedBy") or commit.get("reverts")
        return bool(commit.get("trial", {}).get("losses") or commit.get("holdOrder") or needs_another or undone)

    for e in {e["rollout"]["id"]: e for e in reversed(r.of["rollout"])}.values():
        for id in e["rollout"]["release"].get("without", []):
            views = [c for c in r.of["commit"] if c["commit"]["id"] == id]
            views = views[:sum(c["t"] < e["t"] for c in views) + 1]
            if not any(has_reason(c["commit"]) for c in views):
                yield Finding("D105", f"rollout {e['rollout']['id']} lacks {r.name(id)}, which has lost no round and is not held")


def reverts_follow_lost_rounds(r: Record) -> Iterator[Finding]:
    """A reverted commit has lost its last two rounds. If those were on canaries, the programs bear that out: it was started for its first
    failure and for each round, and the last control was started after the second of those began."""
    commits = {e["commit"]["id"]: e["commit"] for e in r.of["commit"] if e["commit"].get("trial", {}).get("lostInARow", 0) >= 2}
    upgraded = min((e["t"] for e in r.of["fault"] if e["what"] == "upgrade"), default=0)
    by_previous_version = {e["commit"]["id"] for e in r.of["commit"] if e["commit"].get("revertedBy") and e["t"] < upgraded}  # It shows no rounds.
    for id in {ids[0] for _, ids in r.reverts} - by_previous_version:
        last = commits.get(id, {}).get("trial", {}).get("lastLost", {})
        if last.get("control", {}).get("result") != "RESULT_PASSED":
            yield Finding("D37", f"{r.name(id)} was reverted, and has not lost two rounds in a row to a control that passed")
        elif last.get("onHosts") and last["suspect"].get("build"):
            is_merge = r.name(id)[0] == "_"  # It adds no change under its own name.
            starts = [e["t"] for e in r.of["start"] if (r.has_bad(e["v"]) if is_merge else r.name(id) in e["v"].split())]
            controls = [e["t"] for e in r.of["start"] if e["build"] == last["control"]["build"]]
            if len(starts) < 3 or max(controls, default=0) < starts[1]:
                yield Finding("D37", f"{r.name(id)} was reverted after {len(starts)} starts, or without a new run of its control")


def convictions_bar(r: Record) -> Iterator[Finding]:
    """A commit is reverted only once its trial has convicted it, and that bars the build with which it lost on canaries."""
    lost = {e["commit"]["id"]: last for e in r.of["commit"] if (last := e["commit"].get("trial", {}).get("lastLost"))}
    for id in {ids[0] for _, ids in r.reverts} & lost.keys():
        build = lost[id]["suspect"].get("build")
        if lost[id].get("onHosts") and build and not any(bar["build"] == build for bar in r.of["bar"]):
            yield Finding("D44", f"{r.name(id)} was convicted and reverted, and the build of its last round was not barred")


def no_commit_is_lost(r):
    """Whatever was pushed since the last force push is on the branch, and in its tree unless a commit says that it reverts it."""
    if r.end["tip"] is None:
        return
    ids, pushed = {e["name"]: e["id"] for e in r.of["change"]}, []
    for e in r.of["pushed"]:
        pushed = ([] if e["force"] else pushed) + e["names"]
    text = "\n".join(r.end["log"])
    for name in pushed:
        if not any(entry.startswith(ids[name]) for entry in r.end["log"]):
            yield Finding("D35", f"{name} was pushed, and is not on the branch")
        elif name[0] != "_" and name not in r.bad and name not in r.end["tip"].split() and "This reverts commit " + ids[name] not in text:
            yield Finding("D40", f"the change of {name} has gone from the branch, and no revert names it")


def bad_builds_stay_where_they_may(r):
    if rule := r.rules.get("bad builds only on"):
        reached = {(e["host"], name) for e in r.of["start"] for name in r.has_bad(e["v"]) if e["host"] not in rule["hosts"] and e["born"] > rule["t"]}
        if reached:
            yield Finding(rule["promise"], f"bad commits got past {rule['what']}: {sorted(reached)}")


def a_thaw_brings_no_fault_back(r):
    """Once a bad commit has been reverted and the service thawed, no counted host gets a build with it that it has not had before."""
    had = set()
    for e in r.of["start"]:
        back = [name for rule in r.of["rule"] if rule["name"] == "reverted before a thaw" and rule["t"] < e["born"]
                for name in rule["names"] if name in e["v"].split()]
        if back and e["host"][0] != "k" and (e["host"], e["build"]) not in had:
            yield Finding("D48", f"{back[0]} was reverted before a thaw, and {e['host']} got a new build with it afterwards")
            return
        had.add((e["host"], e["build"]))


def only_verified_bytes_run(r):
    for e in r.of["corrupt"][:3]:
        yield Finding("B12", f"{e['host']} ran files that are not its commit's ({e['v'][-40:]})")


def requests_succeed(r):
    """A request may fail on a host that is excused, or that started a bad build or bad settings in the 20 s around it."""
    bad_starts = collections.defaultdict(list)
    for e in r.of["start"] + r.of["crash"]:
        if r.has_bad(e["v"]) or "wrong" in (e["token"], e["setting"]):
            bad_starts[e["host"]].append(e["t"])
    begun = min([e["t"] for e in r.of["begun"]], default=float("inf"))
    failed = [e for e in r.of["request"] if e["error"] and e["since"] > begun and not r.has_bad(e["v"])
              and not r.excused(e["host"], e["since"], e["t"]) and not any(abs(t - e["since"]) < 20 for t in bad_starts[e["host"]])]
    if failed:
        yield Finding("D8", f"{len(failed)} requests failed, the first on {failed[0]['host']} after {failed[0]['t'] - begun:.1f} s: {failed[0]['error']}")


def acknowledged_writes_last(r):
    """Each host has one client, so the counts that it is told must rise."""
    last, lost = {}, collections.Counter()
    for e in r.of["request"]:
        if e["n"] and not e["error"]:
            lost[e["host"]] += e["n"] <= last.get(e["host"], 0)
            last[e["host"]] = e["n"]
    if +lost:
        yield Finding("D10", f"acknowledged writes were lost: the count fell back on {dict(+lost)}")


def stop_first_programs_never_overlap(r):
    if "stop-first" in r.rules:
        starts = {e["pid"]: e["t"] for e in r.of["start"]}
        for e in r.of["exit"] + r.of["crash"]:
            for other in r.of["start"]:
                if other["host"] == e["host"] and starts[e["pid"]] < other["t"] < e["t"]:
                    yield Finding("D10", f"two programs ran at once on {e['host']}, for {e['t'] - other['t']:.2f} s")


def few_hosts_switch_at_once(r):
    """A host is down from a program's orderly exit until the next one's first request."""
    if rule := r.rules.get("max_unavailable"):
        down = set()
        for e in sorted(r.of["exit"] + r.of["first"], key=lambda e: e["t"]):
            if e["host"] in rule["hosts"] and e["t"] > rule["t"]:
                (down.add if e["k"] == "exit" else down.discard)(e["host"])
                if len(down) > rule["most"]:
                    yield Finding("D22", f"{sorted(down)} were down at once, {e['t'] - rule['t']:.1f} s in")
                    return


def stages_go_in_order(r):
    """A later stage starts only what the first has run, and only after the soak."""
    if rule := r.rules.get("stages"):
        first = {}
        for e in r.of["start"]:
            release = e["v"], e["token"], e["setting"]
            if e["host"] in rule["first"] or e["t"] < rule["t"]:
                first.setdefault(release, e["t"] if e["t"] > rule["t"] else float("-inf"))
            elif e["host"] in rule["later"] and e["t"] < first.get(release, float("inf")) + rule["soak"]:
                yield Finding("D47", f"{e['host']} started ({e['v'][-40:]}) before it had soaked in the first stage")
                return


def endings_never_change(r):
    endings = {}
    for e in r.of["rollout"]:
        if endings.setdefault(e["rollout"]["id"], e["rollout"].get("ending")) not in (None, e["rollout"].get("ending")):
            yield Finding("B11", f"the ending of {e['rollout']['id']} changed")
        endings[e["rollout"]["id"]] = e["rollout"].get("ending")


def rollouts_end_in_time(r):
    """By the fleet's own clock."""
    for rollout in (e["rollout"] for e in r.of["rollout"] if "ending" in e["rollout"]):
        took = int(rollout["ending"]["ended"]["fleetMs"]) - int(rollout["accepted"]["fleetMs"])
        if took > int(rollout["policy"]["deadlineMs"]):
            yield Finding("D1", f"rollout {rollout['id']} ended after {took / 1000:.1f} s, which is past its deadline")


def successes_are_real(r):
    """As many hosts as a success counts have started its build."""
    for e in r.of["rollout"]:
        ending, build = e["rollout"].get("ending", {}), e["rollout"]["release"]["build"]
        started = {s["host"] for s in r.of["start"] if s["build"] == build and s["t"] < e["t"]} & {h["name"] for h in r.counted}
        if ending.get("outcome") == "OUTCOME_SUCCEEDED" and len(started) < e["rollout"]["hostCount"]:
            yield Finding("B17", f"rollout {e['rollout']['id']} succeeded on {e['rollout']['hostCount']} hosts, and only {sorted(started)} started it")
            return


def live_commits_run(r):
    """If `where` says that a commit is live in a stage, each of its hosts serves it, just before the answer or just after.
    A host may be on its fallback for 90 s after a crash or an outage, and on any build while an operator's `ship` is under way."""
    ships = [e for e in r.of["cli"] if e["args"][0] == "ship"]
    for w in (w for w in r.of["where"] if not any(e["since"] < w["t"] and w["since"] < e["t"] for e in ships)):
        for host, says in r.places(w) if w["name"][0] != "_" else []:
            answers = r.around(host, w["since"], w["t"]) if says == "live" else []
            if answers and not any(w["name"] in e["v"].split() for e in answers) and not (
                    r.excused(host, w["since"] - 90, w["t"]) or r.happened("crash", w["t"] - 90, w["t"], lambda e: e["host"] == host)
                    or "hosts may be ignored" in r.rules and r.happened("fault", w["t"] - 40, w["t"], lambda e: host in e["on"])):
                yield Finding("D42", f"`where` said that {w['name']} is live ({w['why']}), while {host} served ({answers[-1]['v'][-60:]})")
                return


def waiting_commits_do_not_run(r):
    """While `where` keeps saying that a commit has not reached a stage, none of its hosts starts it, and after 30 s none serves it.
    During an incident one host may be borrowed to try it."""
    spans, ended = {}, []
    for w in r.of["where"]:
        for host, says in r.places(w) if w["name"][0] != "_" else []:
            span = spans.get((w["name"], host))
            if span and (says not in NOT_YET or w["t"] > span[-1]["t"] + 2):
                ended.append((host, spans.pop((w["name"], host))))
            if says in NOT_YET:
                spans.setdefault((w["name"], host), []).append(w)
    for host, span in ended + [(host, span) for (_, host), span in spans.items()]:
        name, since, t = span[0]["name"], span[0]["t"], span[-1]["since"]
        incident = [e.get("incident") for e in r.of["status"] if e["t"] < since][-1:] != [None] or r.happened("status", since, t + 5, lambda e: e["incident"])
        started = any(e["host"] == host and name in e["v"].split() and since < e["born"] < t for e in r.of["start"])
        served = t > since + 30 and any(name in e["v"].split() and since + 30 < e["since"] and e["t"] < t for e in r.around(host, since, t))
        if not incident and (started or served and not r.happened("fault", since - 10, t)):
            yield Finding("D42", f"{host} {'started' if started else 'served'} {name}, while `where` said {span[-1]['stage']}: {span[-1]['why']}")
            return


def live_hosts_are_counted_truly(r):
    """`where` counts no more hosts than have run the commit in the last 20 s. A host may have gone silent meanwhile."""
    for w in r.of["where"]:
        if w["on"] and w["name"][0] != "_" and not r.happened("fault", w["t"] - 30, w["t"]):
            lacking = [h["name"] for h in r.counted if (answers := r.around(h["name"], w["since"], w["t"] + 2, 20))
                       and not any(w["name"] in e["v"].split() for e in answers) and not r.excused(h["name"], w["since"] - 20, w["t"])
                       and not r.happened("start", w["t"] - 20, w["t"], lambda e: e["host"] == h["name"] and w["name"] in e["v"].split())]
            if w["on"] > len(r.counted) - len(lacking):
                yield Finding("D42", f"`where` said that {w['name']} is live on {w['on']} of {len(r.counted)} hosts, and {lacking} did not run it")
                return


def verdicts_on_commits_are_true(r):
    """`where` says "reverted" and "dropped" only if git agrees. Those two and "failed" make `where --wait` exit with 3."""
    told, reverts = set(), "".join(entry[40:] for e in [r.end] + r.of["history"] for entry in e["log"] if "This reverts commit" in entry)
    for w in r.of["where"]:
        change, lie = r.named[w["name"]], None
        if w["stage"] == "reverted" and r.end["tip"] is not None and change["id"][:12] not in reverts:
            lie = "nothing reverts it"
        if w["stage"] == "dropped" and not r.happened("pushed", change["t"], w["t"] + 5, lambda e: e["force"] and change["id"] not in e["branch"]):
            lie = "it never left the branch"
        if w["stage"] == "failed" and change["sound"] and not r.has_bad(change["v"]) and "culprit" not in w["why"] and not r.happened(
                "rule", 0, w["t"], lambda e: e["name"] == "sound commits may fail"):
            lie = "it is sound"
        if w["stage"] == "staged" and "staged means passed" in r.rules and not r.happened("commit", 0, w["t"] + 1.5, lambda e: (
                e["commit"].get("canary", {}).get("result") == "RESULT_PASSED" and r.changes.get(e["commit"]["id"], {"t": 0})["t"] >= change["t"])):
            lie = "no build with it had passed the canaries"
        if lie and lie not in told:
            told.add(lie)
            yield Finding("D42", f"`where` said that {w['name']} is {w['stage']} ({w['why']}), but {lie}")


def incidents_are_real(r):
    """Something outside has gone wrong before an incident is shown, or a bad build has got as far as a counted host."""
    for e in r.of["status"]:
        if e["incident"] and not r.happened("fault", 0, e["t"], lambda f: f["outside"]) and not r.happened(
                "start", 0, e["t"], lambda s: r.has_bad(s["v"]) and s["host"][0] == "h"):
            yield Finding("D42", "`status` showed an incident while nothing was down: " + " ".join(e["incident"]["reason"].split())[:200])
            return


def facts_hold(r):
    return false_facts(r.of["fact"])


def webhooks_tell_everything_in_order(r):
    """Each receiver accepts every ending, withdrawal and revert. A repeat may come at any time, but nothing is first accepted out of turn."""
    if "receivers" not in r.rules:
        return
    rule, due = r.rules["receivers"], {}  # the type and subject of each event, and its place in the fleet's time
    for rollout in [e["rollout"] for e in r.of["rollout"] if e["t"] < rule["shown_before"]]:
        if ending := rollout.get("ending"):
            due["rollout.succeeded" if ending["outcome"] == "OUTCOME_SUCCEEDED" else "rollout.rolled_back", rollout["id"]] = int(ending["ended"]["fleetMs"])
        if withdrawal := rollout.get("withdrawal"):
            due["rollout.withdrawn", rollout["id"]] = int(withdrawal["committed"]["fleetMs"])
    culprits = {e["commit"]["id"] for e in r.of["commit"] if e["commit"].get("culpritBecause")}
    reverts = {("commit.reverted", id): -i for i, (_, ids) in enumerate(r.reverts) for id in [id for id in ids if id in culprits][:1]}
    endings = {e["rollout"]["id"]: e["rollout"]["ending"] for e in r.of["rollout"] if "ending" in e["rollout"]}
    for url in rule["urls"]:
        hooks = [e for e in r.of["hook"] if e["url"] == url]
        accepted = list(dict.fromkeys((e["type"], e["subject"]) for e in hooks if e["accepted"]))
        for events in due, reverts:
            for type, subject in events.keys() - accepted:
                yield Finding("D52", f"{url} never got {type} for {subject}")
            came = [event for event in accepted if event in events]
            for first, second in zip(came, came[1:]):
                if events[first] > events[second]:
                    yield Finding("D52", f"{url} got {' of '.join(first)} before {' of '.join(second)}, which happened earlier")
        ids = {(e["id"], (e["type"], e["subject"])) for e in hooks if (e["type"], e["subject"]) in due | reverts}
        if not len(ids) == len(dict(ids)) == len({event for _, event in ids}):
            yield Finding("D52", f"{url} got one event under two ids, or two under one")
        for e in hooks:
            if e["ending"] and e["ending"] != endings.get(e["subject"], e["ending"]):
                yield Finding("B11", f"{url} was told that {e['subject']} ended as {e['ending']}, and the API shows {endings[e['subject']]}")


def the_forge_catches_up(r):
    if "forge" not in r.rules:
        return
    shown = {e["id"]: e["state"] for e in r.of["forge"] if e["accepted"]}
    for name, stage in {e["name"]: e["stage"] for e in r.of["where"] if e["t"] < r.rules["forge"]["shown_before"]}.items():
        if shown.get(r.named[name]["id"]) != (expected := {"live": "success", "reverted": "failure"}.get(stage)) and expected:
            yield Finding("D52", f"{name} is {stage}, and the forge was left with {shown.get(r.named[name]['id'])}")


CHECKS = [no_sound_commit_is_blamed_or_reverted, no_sound_build_is_barred, barred_builds_never_start, no_commit_is_lost,
          releases_name_what_they_lack, only_failed_commits_are_left_out, reverts_follow_lost_rounds, convictions_bar,
          bad_builds_stay_where_they_may, a_thaw_brings_no_fault_back, only_verified_bytes_run, requests_succeed,
          acknowledged_writes_last, stop_first_programs_never_overlap, few_hosts_switch_at_once, stages_go_in_order,
          endings_never_change, rollouts_end_in_time, successes_are_real, live_commits_run, waiting_commits_do_not_run,
          live_hosts_are_counted_truly, verdicts_on_commits_are_true, incidents_are_real, facts_hold,
          webhooks_tell_everything_in_order, the_forge_catches_up]


def judge(events):
    r = Record(events)
    return [finding for check in CHECKS for finding in check(r)]


def totals(events):
    r = Record(events)
    return collections.Counter({
        "commits": sum(len(e["names"]) for e in r.of["pushed"]), "reverts": len(r.reverts),
        "rollouts": len({e["rollout"]["id"] for e in r.of["rollout"]}), "faults": len(r.of["fault"]),
        "starts": len(r.of["start"]), "requests": len(r.of["request"]), "answers of where": len(r.of["where"])})


def lies_missed(events):
    """Adds one lie at a time to a real record. Returns the lies that the right check did not find, and how many were told."""
    r = Record(events)
    t, base = r.end["t"] + 200, r.of["change"][0]["id"]
    success = next(e["rollout"] for e in r.of["rollout"] if e["rollout"].get("ending", {}).get("outcome") == "OUTCOME_SUCCEEDED")
    usual = {"host": "x", "v": "base", "build": "b", "token": "", "setting": "", "pid": 0}
    at = lambda dt, kind, **fields: {"k": kind, "t": t + dt, "born": t + dt} | usual | fields
    request = lambda dt, **fields: at(dt, "request", since=t + dt, n=0, error=None) | fields
    where = lambda dt, stage, **fields: at(dt, "where", since=t + dt, name="lie", stage=stage, why="", stages=[], on=0) | fields
    ended = lambda **fields: [r.end | {"t": r.end["t"] - 0.001} | fields]
    revert = f"abc Fleetwave\nThis reverts commit {base}."
    lie = lambda sound=True: [at(-50, "change", name="lie", id="a-false-id", sound=sound), at(-50, "host", name="x", canary=False, region="east"),
                              at(-50, "status", incident=None)]
    serves = lambda version: [request(dt, v=version) for dt in range(-30, 50)]
    lies = [
        (no_sound_commit_is_blamed_or_reverted, [at(0, "commit", commit={"id": base, "culpritBecause": "a lie"})]),
        (no_sound_commit_is_blamed_or_reverted, ended(log=[revert] + r.end["log"])),
        (no_sound_build_is_barred, [at(0, "start"), at(1, "bar", reason="a lie")]),
        (barred_builds_never_start, [at(0, "bar", reason="a lie"), at(1, "start")]),
        (no_commit_is_lost, ended(log=r.end["log"][:-1])),
        (no_commit_is_lost, ended(tip="")),
        (releases_name_what_they_lack, [at(0, "start", v=""), at(0, "rollout", rollout=success | {"id": "lie", "release": {"build": "b", "commit": base}})]),
        (only_failed_commits_are_left_out, [at(0, "rollout", rollout=success | {"id": "lie", "release": {"build": "b", "without": [base]}})]),
        (convictions_bar, ended(log=[revert] + r.end["log"]) + [
            at(0, "commit", commit={"id": base, "trial": {"lastLost": {"onHosts": True, "suspect": {"build": "b"}}}})]),
        (reverts_follow_lost_rounds, ended(log=[revert] + r.end["log"])),
        (bad_builds_stay_where_they_may, lie(False) + [at(0, "rule", name="bad builds only on", hosts=[], promise="D44", what="a lie"),
                                                       at(1, "start", v="lie")]),
        (a_thaw_brings_no_fault_back, [at(0, "rule", name="reverted before a thaw", names=["lie"]), at(1, "start", v="lie")]),
        (only_verified_bytes_run, [at(0, "corrupt")]),
        (requests_succeed, [request(0, error="502")]),
        (acknowledged_writes_last, [request(0, n=2), request(1, n=2)]),
        (stop_first_programs_never_overlap, [at(0, "rule", name="stop-first"), at(0, "start"), at(1, "start", pid=-1), at(2, "exit")]),
        (few_hosts_switch_at_once, [at(0, "rule", name="max_unavailable", hosts=["x", "y"], most=1), at(1, "exit"), at(1, "exit", host="y"),
                                    at(0, "start")]),
        (stages_go_in_order, [at(0, "rule", name="stages", first=["x"], later=["y"], soak=5), at(1, "start", v="lie"),
                              at(2, "start", v="lie", host="y")]),
        (endings_never_change, [at(0, "rollout", rollout=success | {"ending": {"outcome": "a lie"}})]),
        (rollouts_end_in_time, [at(0, "rollout", rollout=success | {"policy": {"deadlineMs": "1"}})]),
        (successes_are_real, [at(0, "rollout", rollout=success | {"id": "lie", "release": {"build": "lie"}})]),
        (live_commits_run, lie() + serves("base") + [where(0.5, "live")]),
        (live_commits_run, lie() + serves("base") + [at(-40, "stages", stages=[{"hosts": {"name": "x"}}, {}]),
                                                    where(0.5, "at_gate", stages=["live", "at_gate"])]),
        (waiting_commits_do_not_run, lie() + [where(0, "canary"), at(0.5, "start", v="lie"), where(1, "canary")]),
        (waiting_commits_do_not_run, lie() + serves("lie") + [where(dt, "held") for dt in range(40)]),
        (live_hosts_are_counted_truly, lie() + serves("base") + [where(0.5, "rolling_out", on=len(r.counted) + 1)]),
        (verdicts_on_commits_are_true, lie() + [where(0, "reverted")]),
        (verdicts_on_commits_are_true, lie() + [where(0, "dropped")]),
        (verdicts_on_commits_are_true, lie() + [where(0, "failed")]),
        (verdicts_on_commits_are_true, lie() + [at(0, "rule", name="staged means passed"), where(0, "staged")]),
        (incidents_are_real, [at(0, "status", incident={"reason": "a lie"}) | {"t": 0}]),
        (facts_hold, [at(0, "fact", promise="D34", holds=False, what="a lie")]),
    ]
    # A check that already finds something in the real record may stop there, and cannot be tested with it.
    clean = [check for check in CHECKS if not any(check(r))]
    lies = [(check, lie) for check, lie in lies if check in clean]
    return [check.__name__ for check, lie in lies if not any(check(Record(sorted(events + lie, key=lambda e: e["t"]))))], len(lies)


def lies_about_notices_missed(events):
    """Does the same for the checks of webhooks and of the forge, which need a record that has both."""
    hooks = [e for e in events if e["k"] == "hook" and e["accepted"]]
    ending, revert = (next(e for e in reversed(hooks) if e["type"] == type) for type in ["rollout.succeeded", "commit.reverted"])
    status = next(e for e in events if e["k"] == "forge" and e["state"] == "success")
    without = lambda hook: [e for e in events if (e.get("type"), e.get("subject")) != (hook["type"], hook["subject"])]
    lies = [(webhooks_tell_everything_in_order, lie) for lie in [
        without(ending), without(revert), [ending] + events, [revert] + events, events + [ending | {"id": "another"}],
        events + [ending | {"ending": {"outcome": "a lie"}}]]] + [(the_forge_catches_up, events + [status | {"state": "pending", "accepted": True}])]
    return [f"{check.__name__} ({i})" for i, (check, lie) in enumerate(lies) if not set(check(Record(lie))) - set(check(Record(events)))], len(lies)
