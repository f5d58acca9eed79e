"""How long a build that crashes keeps its traffic, and what an accident costs a sound one."""
import time
from collections import Counter

from fleet.rig import Fleet
from fleet.suite import scenario
from harness import record


def ship_a_crashing_build(f: Fleet, runs_allowed: int) -> None:
    """Ships a build that crashes after 2 s, in waves of four hosts, and counts the runs of it that answered a client."""
    f.apply(waves=(100,))
    f.settle("sound")
    f.apply(waves=(33, 66, 100), bake=5)
    ending = f.ending(f.ship("bad", "die", 2000))
    f.fact("D51", ending.get("cause") == "CAUSE_VERDICT", f"a build that keeps crashing was not barred: {ending}")
    f.due("P5", "sound", 60, "a verdict")

    events = record.load(record.FILE)
    requests = [e for e in events if e["k"] == "request"]
    answers = [e for e in requests if e["v"] == "bad"]
    starts = [e for e in events if e["k"] == "start" and e["v"] == "bad"]
    f.need("D51", answers, "the build answered no client")
    runs = {(a["host"], max(s["t"] for s in starts if s["host"] == a["host"] and s["t"] <= a["t"])) for a in answers}
    most = max(Counter(host for host, _ in runs).values())
    f.fact("D51", most <= runs_allowed, f"{most} runs of a crashing build had traffic on one host")
    back = max(next(e["t"] for e in requests if e["host"] == a["host"] and e["t"] > a["t"] and e["v"] == "sound") for a in answers)
    f.saw(f"it answered {len(answers)} requests, and was gone after {back - answers[0]['t']:.1f} s; "
          f"{sum(e['error'] is not None for e in requests)} requests failed")


@scenario(40, hosts=12, rate=20)
def crashing_build(f: Fleet) -> None:
    """A build loses its traffic at its second crash. One crash on every host does not end a sound build's rollout."""
    ship_a_crashing_build(f, 2)
    f.apply(waves=(100,), bake=8)
    rollout = f.ship("unlucky")
    f.due("P10", "unlucky", 60, "a sound build")
    time.sleep(1)
    with f.excused(*f.hosts):
        for host in f.hosts:
            f.strike(host, "program")
        f.due("P3", "unlucky", 30, "one accident")
    f.succeeds(rollout, "a sound build that was killed once on each host")


@scenario(30, hosts=12, rate=20)
def crashing_build_fails_fast(f: Fleet) -> None:
    """With run.health.fail_fast it loses its traffic at its first crash."""
    f.run = {"health": {"httpPath": "/healthz", "timeoutMs": 10000, "failFast": True}}
    ship_a_crashing_build(f, 1)
