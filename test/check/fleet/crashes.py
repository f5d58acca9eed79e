"""How long a build that crashes keeps its traffic, and what an accident costs a sound one."""
from collections import Counter

import check
from fleet import PATIENCE, Fleet
from scenarios import scenario, told


@scenario(30, hosts=12, rate=20)
def crashing_build(f: Fleet) -> None:
    """A build that crashes after 2 s loses its traffic at its first crash, and is barred. A sound one outlives a kill on every host."""
    f.apply()
    f.settle("sound", megabytes=10)
    f.apply(waves=(33, 66, 100), bake=8)
    ending = f.ending(f.ship("bad", "die", 2000, megabytes=10))
    f.fact("D51", ending.get("cause") == "CAUSE_VERDICT", f"a build that keeps crashing was not barred: {told(ending)}")
    f.due("P5", "sound", PATIENCE, "a verdict")

    events = check.load("record.jsonl")
    requests = [e for e in events if e["k"] == "request"]
    answers = [e for e in requests if e["v"] == "bad"]
    starts = [e for e in events if e["k"] == "start" and e["v"] == "bad"]
    f.need("D13", answers, "the build answered no client")
    runs = {(a["host"], max(s["t"] for s in starts if s["host"] == a["host"] and s["t"] <= a["t"])) for a in answers}
    last = {a["host"]: a["t"] for a in answers}
    back = max(next(e["t"] for e in requests if e["host"] == host and e["t"] > t and e["v"] == "sound") for host, t in last.items())
    f.saw(f"it answered {len(answers)} requests, and was gone after {back - answers[0]['t']:.2f} s; "
          f"failed requests: {dict(Counter(e['error'] for e in requests if e['error']))}")
    most = max(Counter(host for host, _ in runs).values())
    f.fact("D13", most == 1, f"{most} runs of a crashing build had traffic on one host")

    f.apply(bake=8)
    rollout = f.ship("unlucky")
    f.due("P10", "unlucky", PATIENCE, "a sound build")
    with f.excused(*f.hosts):
        for host in f.hosts:
            f.strike(host, "program")
        f.succeeds(rollout, "a sound build that was killed once on each host")
