"""A host's trouble is its own: reboots, lost racks and regions, and stragglers. A build that takes its hosts down is not."""
import contextlib
import itertools
import re
import shlex
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator

from fleet.files import run_as
from fleet.rig import PATIENCE, Fleet
from fleet.scenarios import promised, told
from fleet.suite import scenario
from fleet.undoing import insist, leader_falls
from harness.record import FILE, load
from harness.system import background, now, sh, until


@contextlib.contextmanager
def repeating(*tasks: Callable[[], object]) -> Iterator[None]:
    """Meanwhile each task is done again and again, in a thread of its own."""
    def repeat(task: Callable[[], object]) -> None:
        while not over.is_set():
            task()
    over = threading.Event()
    threads = [background(repeat, task) for task in tasks]
    try:
        yield
    finally:
        over.set()
    for thread in threads:
        thread.join()


def is_rolled_back(f: Fleet, rollout: dict, what: str) -> None:
    ending = f.ending(rollout)
    f.fact("P6", ending.get("outcome") == "OUTCOME_ROLLED_BACK", f"{what}, the rollout ended with {told(ending)}")
    f.saw(f"{what}: {told(ending)[:200]}")


# Reboots

@scenario(130, hosts=12, disks="h", rate=3)
def reboots_in_turn(f: Fleet) -> None:
    """Two hosts lose power in every bake, one after another, so the fleet is never whole for a bake. Rollouts succeed all the same,
    before any host's second turn, which would be held against the build."""
    reboot_in_turn_through_rollouts(f)


def reboot_in_turn_through_rollouts(f: Fleet) -> None:
    def reboot_the_next() -> None:
        f.reboot(host := next(turns))
        f.due("P8", None, 30, "a reboot in a rollout", [host])
        time.sleep(6)

    turns = itertools.cycle(f.hosts)
    f.apply()
    f.settle("v1")
    with repeating(reboot_the_next):
        for version, waves in ("v2", (100,)), ("v3", (50, 100)):
            f.apply(waves=waves, bake=14)
            f.opened(rollout := f.ship(version), "reached")
            time.sleep(10)
            with leader_falls(f):
                f.succeeds(rollout, "a rollout while hosts reboot in turn", "D23")


@scenario(130, hosts=6, disks="h", rate=3)
def reboots_in_turn_on_six(f: Fleet) -> None:
    """The same on so few hosts that some may have a second turn in one rollout. It can meet the known bug X5."""
    reboot_in_turn_through_rollouts(f)


@scenario(150, hosts=3, disks="h")
def bakes_that_were_not_served(f: Fleet) -> None:
    """A host reboots before each bake is over. Then, while a late host keeps rollouts open, one that has served its bake fails, and a reboot or
    an old disk under a new leader might hide that. rules.py objects to a success that comes before it has baked again."""
    def reboot_early() -> None:
        until(lambda: f.serving["h1"][0] == "v2", 5)
        time.sleep(6)
        f.reboot("h1")
        f.due("P8", None, 30, "a reboot in a bake", ["h1"])

    f.apply()
    f.settle("v1")
    f.apply(bake=15, deadline=50)
    with repeating(reboot_early):
        is_rolled_back(f, f.ship("v2"), "with a host that never lasts a bake")
    f.apply(bake=15)
    for version in "hidden-by-a-reboot", "hidden-by-an-old-disk":
        f.opened(rollout := f.ship(version), "reached")
        time.sleep(11)
        f.reboot("h2")
        time.sleep(6)
        if version == "hidden-by-an-old-disk":
            f.power_off("h1")
            f.snapshot("h1")
            f.start("h1")
            f.due("P8", version, 30, "a reboot after a bake", ["h1"])
        f.strike("h1", "program")
        time.sleep(1.5)
        with leader_falls(f):
            f.power_off("h1")
            if version == "hidden-by-an-old-disk":
                f.go_back("h1")
            f.start("h1")
        f.succeeds(rollout, "a rollout in which one program was killed")


@scenario(190, hosts=8, disks="h", rate=3)
def build_takes_hosts_down(f: Fleet) -> None:
    """A build cuts the power of each host that has run it for 3 s. First they stay off, and then they come back each time. Although
    ignore_silent allows for half of the hosts, it gets no further than its first wave."""
    def victim(host: str) -> Callable[[], None]:
        def watch() -> None:
            version = f.serving[host][0]
            time.sleep(3 if version in deadly else 0.1)
            if version in deadly and host in f.wanted and f.serving[host][0] == version:
                f.power_off(host, by_build=True)
                if version == "reboots":
                    f.start(host)
                    f.due("P8", None, 45, "a host that a build has rebooted", [host])
        return watch

    deadly = ["halts", "reboots"]
    f.apply()
    f.settle("v1")
    f.apply(waves=(25, 100), bake=8, deadline=80, ignoreSilent={"afterMs": 10000, "max": {"percent": 50}})
    for version in deadly:
        f.note("unsound", v=version)
        with repeating(*map(victim, f.hosts)):
            is_rolled_back(f, rollout := f.ship(version), f"with a build that {version} its hosts")
        waves = f.get("GetRollout", rollout=rollout["id"])["waves"]
        f.fact("D117", len(waves) == 1, f"a build that {version} its hosts got past its first wave: {waves}")
        f.start(*set(f.hosts) - f.wanted)
        f.due("P5", "v1", promised(10), "hosts that a build had taken down")


@scenario(150, hosts=8, disks="h", rate=3)
def build_reboots_hosts_late(f: Fleet) -> None:
    """A build reboots each host that has run it for 12 s, which is after its bake."""
    def victim(host: str) -> Callable[[], None]:
        def watch() -> None:
            version = f.serving[host][0]
            time.sleep(12 if version == "late" else 0.1)
            if version == f.serving[host][0] == "late":
                f.power_off(host, by_build=True)
                f.start(host)
                f.due("P8", None, 45, "a host that a build has rebooted", [host])
        return watch

    f.apply()
    f.settle("v1")
    f.apply(waves=(25, 100), bake=8, deadline=120)
    f.note("unsound", v="late")
    with repeating(*map(victim, f.hosts)):
        is_rolled_back(f, f.ship("late"), "with a build that reboots its hosts after their bake")


# Outages

REGIONS_OF_THREE = {"hosts": 9, "regions": 3, "stores": 3, "relays": 3, "rate": 3}


def hosts_in(f: Fleet, region: str) -> list[str]:
    return [host for host in f.hosts if f.region[host] == region]


@contextlib.contextmanager
def dark(f: Fleet, nodes: list[str]) -> Iterator[None]:
    f.power_off(*nodes)
    with f.span("silent", hosts=nodes):
        yield
    f.start(*nodes)
    for controller in set(nodes) & set(f.controllers):
        f.rejoined(controller)


def succeeds_without(f: Fleet, rollout: dict, kind: str, hosts: list[str], promise: str, what: str) -> None:
    if f.succeeds(rollout, what, promise):
        ending = f.ending(rollout)
        f.fact(promise, sorted(ending.get(kind, [])) == sorted(hosts), f"{what} should name {hosts} as {kind}: {ending}")
        f.saw(f"{what}: {ending['reason']}")


def all_count_again(f: Fleet, version: str, promise: str) -> None:
    f.due("P6", version, PATIENCE, "hosts that return")
    time.sleep(10)
    ending = f.ending(f.ship("after-" + version))
    f.fact(promise, ending.get("healthyCount") == len(f.hosts), f"hosts that are back do not count again: {told(ending)}")


@scenario(120, **REGIONS_OF_THREE)
def region_is_excluded(f: Fleet) -> None:
    """A region goes dark in a wave. The operator types what `status` gives, as the leader dies. Later an exclusion by a negated selector is
    taken back, and dead hosts block rollouts again."""
    south = hosts_in(f, "south")
    f.apply()
    f.settle("v1")
    f.apply(waves=(30, 100), bake=4)
    f.opened(rollout := f.ship("v2"))
    with contextlib.ExitStack() as exclusion:
        with dark(f, [name for name in f.in_region("south") if name not in f.controllers]):
            began = now()
            advice = until(lambda: re.search(r"fleetwave (hosts exclude region=[^`\n]*) --reason", run_as(f, "admin", "status", "app")[1]), 60, 1)
            f.need("D112", advice, "`status` gives no order within a minute: " + run_as(f, "admin", "status", "app")[1])
            f.saw(f"after {now() - began:.0f} s `status` gave `{advice[1]}`")
            exclusion.enter_context(f.span("excluded", hosts=south))
            with leader_falls(f):
                insist(f, "D111", *shlex.split(advice[1]))
            succeeds_without(f, rollout, "excluded", south, "D111", "a rollout in which a region was excluded")
        all_count_again(f, "v2", "D111")
    with dark(f, south):
        with f.span("excluded", hosts=south):
            insist(f, "D111", "hosts", "exclude", "region!=east,west")
            succeeds_without(f, f.ship("v3"), "excluded", south, "D111", "a rollout without all but two regions")
            insist(f, "D111", "hosts", "include", "region=south")
        f.apply(deadline=20)
        is_rolled_back(f, f.ship("v4"), "with dead hosts that count again")
    f.due("P5", "v3", PATIENCE, "hosts that return")


@scenario(190, **REGIONS_OF_THREE)
def outage_needs_no_order(f: Fleet) -> None:
    """Under ignore_silent, a whole region goes dark in the last wave, and then one is cut off in the first. But if just the hosts that have
    started a build go dark, that may be its doing. Nor are more hosts ignored than the rule allows."""
    south, rule = hosts_in(f, "south"), {"afterMs": 10000, "max": {"hosts": 3}}
    f.apply()
    f.settle("v1")
    f.apply(waves=(30, 100), bake=5, ignoreSilent=rule)
    rollout = f.ship("v2")
    until(lambda: len(f.rollout(rollout).get("waves", [])) == 2, PATIENCE)
    time.sleep(1)
    with dark(f, f.in_region("south")):
        succeeds_without(f, rollout, "ignored", south, "D113", "a rollout that lost a region in its last wave")
    all_count_again(f, "v2", "D113")

    f.apply(bake=5, deadline=45, ignoreSilent=rule)
    f.opened(rollout := f.ship("halts-the-south"), "reached")
    with dark(f, south), leader_falls(f):
        is_rolled_back(f, rollout, "with a build that halts the hosts of one region")
    f.due("P5", "after-v2", PATIENCE, "hosts that return")

    f.apply(deadline=35, ignoreSilent=rule)
    with f.cut("h1", *f.in_region("south")):
        is_rolled_back(f, f.ship("v3"), "with four silent hosts, of which three may be ignored")
    f.due("P5", "after-v2", PATIENCE, "hosts that return")


@scenario(130, mtu=1500)
def stragglers(f: Fleet) -> None:
    """A host's link is so thin that a build takes it over a minute. It is named, left out under ignore_slow, and follows. Two such are more
    than the rule allows."""
    f.apply()
    f.settle("v1")
    rules = {"ignoreSilent": {"afterMs": 10000, "max": {"hosts": 1}}, "ignoreSlowAfterMs": 10000}
    f.apply(bake=3, **rules)
    with f.span("slow", hosts=["h1"]), f.throttle("h1", 1, 50):
        rollout = f.ship("v2", megabytes=8)
        named = until(lambda: re.search(r"Held up by the link.*\bh1\b", run_as(f, "admin", "status", "app")[1]), 40, 0.5)
        f.fact("D114", named, "`status` does not name the host and its link: " + run_as(f, "admin", "status", "app")[1])
        with leader_falls(f):
            succeeds_without(f, rollout, "slow", ["h1"], "D114", "a rollout with a straggler")
        f.due("P6", "v2", 150, "a straggler that is out of the count")
        f.apply(deadline=40, **rules)
        with f.span("slow", hosts=["h2"]), f.throttle("h2", 1, 50):
            is_rolled_back(f, f.ship("v3", megabytes=8), "with two stragglers, of which one may be ignored")
            f.due("P5", "v2", promised(10), "a rollback with stragglers")


@scenario(60, hosts=4)
def host_leaves(f: Fleet) -> None:
    """A host retires itself in a bake, and is done without. One on which the build has failed is not."""
    def leave(host: str) -> None:
        f.note("left", hosts=[host], since=now(), open=True)
        f.may_exit.add(host)
        sh(f"nsenter --net=/run/netns/{host} {f.binary} leave --identity keys/{host}", env=f.environment(host))
        f.power_off(host)

    f.apply()
    f.settle("v1")
    for host in "h1", "h2":
        f.need("D115", run_as(f, "admin", "hosts", "allow-leave", host)[0] == 0, "a host cannot be allowed to leave")
    f.apply(bake=6, deadline=35)
    f.opened(rollout := f.ship("v2"), "reached")
    leave("h1")
    with leader_falls(f):
        succeeds_without(f, rollout, "left", ["h1"], "D115", "a rollout that a host left")
    f.opened(rollout := f.ship("v3"), "reached")
    f.strike("h2", "program")
    time.sleep(1.5)
    leave("h2")
    with leader_falls(f):
        is_rolled_back(f, rollout, "with a host that left after the build had failed there")


@scenario(50, hosts=4, rate=15)
def crashing_build_loses_its_traffic(f: Fleet) -> None:
    """A build dies a second after each start. No host gives it the traffic a third time or, with fail_fast, a second, although agents restart."""
    f.apply()
    f.settle("v1")
    for version, most in ("dies", 2), ("dies-too", 1):
        f.run = {"health": {"httpPath": "/healthz", "timeoutMs": 10000, "failFast": most == 1}}
        f.apply(waves=(50, 100), bake=10)
        f.opened(rollout := f.ship(version, "die", 1000), "reached")
        time.sleep(1.2)
        f.kill(*f.hosts)
        f.start(*f.hosts)
        is_rolled_back(f, rollout, "with a build that dies")
        served = Counter(e["host"] for e in load(FILE) if e["k"] == "first" and e["v"] == version)
        f.fact("D116", max(served.values(), default=0) <= most, f"{version} may have the traffic {most} times, and had it {dict(served)}")
        f.due("P5", "v1", promised(10), "after a build that dies")
