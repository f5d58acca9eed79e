"""Servers that are slow, and not dead: the lead moves, and builds get ready without them."""
import contextlib
import random
import threading
import time

from fleet.hosts import repeating
from fleet.mixed import Storm
from fleet.operations import cold_boots, unrest
from fleet.rig import PATIENCE, Fleet
from fleet.suite import scenario
from fleet.undoing import WRITERS, count_up, read_counters
from harness.system import background, now, until


def term(f: Fleet) -> int:
    return int(until(lambda: f.describe().get("term"), PATIENCE))


def begin_counting(f: Fleet) -> None:
    cold_boots(f)
    f.apply()
    f.settle("first")
    f.apply(waves=(40, 100), deadline=45)
    for controller in f.controllers:
        background(read_counters, f, controller)


@scenario(80, hosts=3, disks="c")
def lead_moves_on_order(f: Fleet) -> None:
    """The lead is handed over with a dozen orders in flight, while rollouts run. Some successors are cut off or lose power just then."""
    begin_counting(f)
    with unrest(storm := Storm(f)):
        for trouble in [None, "cut", None, "power", None, "power"]:
            leader = f.the_leader()
            successor = random.choice([c for c in f.controllers if c != leader])
            writers = [background(count_up, f, leader, threading.Semaphore(0)) for _ in range(WRITERS)]
            with contextlib.ExitStack() as faults:
                if trouble == "cut":
                    faults.enter_context(f.cut(successor))
                elif trouble == "power":
                    writers.append(timer := threading.Timer(random.uniform(0.05, 0.6), f.reboot, [successor]))
                    timer.start()
                code, answer = f.cli("controllers", "hand-over", successor, key=(key := f.key()))
                f.saw(f"with the trouble {trouble} it exits with {code}: {str(answer)[:150]}")
                f.fact("D108", trouble or code == 0, f"a hand-over to a sound controller exits with {code}: {answer}")
                if code == 0 and trouble != "power":
                    f.fact("D108", f.the_leader() == successor, f"a hand-over to {successor} was confirmed, and {f.leader()} leads")
                f.the_leader()
            for writer in writers:
                writer.join()
            for controller in f.controllers:
                f.rejoined(controller)
    f.cli("controllers", "hand-over", key=(key := f.key()))
    before = term(f)
    f.cli("controllers", "hand-over", key=key)
    f.fact("D31", term(f) == before, "the repeat of a hand-over moved the lead again")
    storm.calm(random.Random(random.random()))


@scenario(240, hosts=3, hangs="c", wired="c")
def slow_leader(f: Fleet) -> None:
    """The leader's disk is slow, and then the next one's links, under orders and rollouts. Each hands over, and the lead then stays put.
    So it does when every controller is slow."""
    def write() -> None:
        count_up(f, f.the_leader(), threading.Semaphore(0))
        time.sleep(3)

    begin_counting(f)
    storm, chance = Storm(f), random.Random(random.random())
    with repeating(write, lambda: storm.ship(chance)):
        for what, fault in ("disk", lambda c: f.slow_disk(c, 400)), ("links", lambda c: f.lag(c, 0.8)):
            with fault(slow := f.the_leader()):
                began, first = now(), term(f)
                moved = until(lambda slow=slow: f.leader() not in (None, slow), PATIENCE, 0.5)  # type: ignore[misc]
                f.fact("D109", moved, f"a leader with slow {what} has not handed over")
                f.saw(f"a leader with slow {what} led for {now() - began:.0f} s")
                time.sleep(35)
                f.fact("D109", f.the_leader() != slow and term(f) <= first + 2, f"with slow {what} on {slow}, there were {term(f) - first} elections")
        with contextlib.ExitStack() as faults:
            first = term(f)
            for controller in f.controllers:
                faults.enter_context(f.slow_disk(controller, 200))
            time.sleep(60)
            f.fact("D109", term(f) <= first + 1, f"with every disk equally slow, there were {term(f) - first} elections in a minute")
    storm.calm(chance)


@scenario(70, hosts=3, stores=3, regions=3, disks="s", mtu=1500)
def any_two_regions(f: Fleet) -> None:
    """Each of three stores in turn has a link over which a build would take two minutes. The other two make it ready. Then they lose power, one
    loses its disk, and the last must give the build to the hosts."""
    f.apply()
    f.settle("first")
    for slow in f.stores:
        lost, last = random.sample([store for store in f.stores if store != slow], 2)
        with f.throttle(slow, 0.5, 200):
            with f.span("cutoff", hosts=f.hosts), f.split(f.hosts, f.nodes):
                began = now()
                rollout = f.need("P7", f.ship(f"without-{slow}", megabytes=8), f"a ship fails while {slow} is slow: {f.last_answer}")
                until(lambda r=rollout: "ready" in f.ask("GetBuild", build=r["release"]["build"]), PATIENCE, 0.02)  # type: ignore[misc]
                took = now() - began
                f.power_off(lost, last)
                f.wipe(lost)
                f.start(lost, last)
            f.saw(f"with {slow} slow, a build was ready after {took:.0f} s")
            f.fact("D110", took < 60, f"with {slow} slow, a build was ready only after {took:.0f} s")
            f.succeeds(rollout, f"a build that was ready without {slow}, after {lost} had lost its disk,", "P7")
