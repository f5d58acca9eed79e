"""Orders in flight when a leader fails, and going back: a restore, a rollback by several releases, secrets, data and supervisors."""
import base64
import contextlib
import http.client
import itertools
import os
import random
import socket
import threading
import time
from collections.abc import Iterator

from fleet import AGENT, PATIENCE, Fleet
from known import agents_become
from machines import FRONT, background, now, until
from mixed import Storm
from operations import cold_boots, command, each_leads, restore, unrest
from programs import open_up
from scenarios import during, promised, scenario

COUNTERS = ["a", "b", "c"]  # A secret's version counts the orders that have set it.
WRITERS, BURST = 12, 30
DEFAULT_DRAIN = 30


def encoded(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def programs(f: Fleet) -> dict[str, list[int]]:
    return {host: f.processes(host, "program") for host in f.hosts}


def steady(f: Fleet, promise: str, version: str, what: str) -> contextlib.AbstractContextManager[None]:
    """Meanwhile no client may be answered by another version."""
    return f.span("steady", promise=promise, v=version, what=what)


@contextlib.contextmanager
def leader_falls(f: Fleet) -> Iterator[None]:
    """The leader is killed at about the time of the block's first order, and returns."""
    leader = f.the_leader()

    def fell() -> None:
        time.sleep(random.uniform(0, 1.5))
        f.kill(leader)
        time.sleep(2)
        f.start(leader)
    fault = background(fell)
    yield
    fault.join()
    f.rejoined(leader)


def insist(f: Fleet, promise: str, *args: str) -> str:
    """Repeats an order under one key until its fate is known, which must be that it ran. Returns the key."""
    key = f.key()

    def ran() -> bool:
        code, f.last_answer = f.cli(*args, key=key)
        return code == 0
    f.need(promise, until(ran, PATIENCE, 1), f"`{' '.join(args)}` is not carried out: {f.last_answer}")
    return key


def is_barred(f: Fleet, rollout: dict) -> bool:
    return rollout["release"]["build"] in [bar["build"] for bar in f.get("GetService", service="app").get("barred", [])]


# Orders in flight

def count_up(f: Fleet, leader: str, answered: threading.Semaphore) -> None:
    """Gives a burst of orders without a pause. Each is repeated until it has run, or is given up if it is first refused."""
    conn = f.connection(leader, 5)
    for _ in range(BURST):
        body = {"key": f.key(), "service": "filler", "name": random.choice(COUNTERS), "value": encoded(f.key())}
        began = now()
        for attempt in itertools.count():
            sent = now()
            fate, answer = f.post(conn, "SetSecret", body)
            f.note("count", key=body["key"], name=body["name"], since=sent, fate=fate, version=answer.get("version"))
            if fate == "ok":
                break
            f.need("D31", now() < began + 2 * PATIENCE, f"an order gets no answer: {answer}")
            conn.close()
            time.sleep(0.2)
            conn = f.connection(random.choice(f.controllers), 5)
            if fate == "refused" and attempt == 0:
                break
        answered.release()
    conn.close()


def read_counters(f: Fleet, controller: str) -> None:
    conn: http.client.HTTPSConnection = f.connection(controller, 3)
    while True:
        began = now()
        fate, answer = f.post(conn, "ListSecrets", {"service": "filler"})
        if fate == "ok":
            newest = sorted(answer.get("secrets", []), key=lambda secret: secret["version"])
            f.note("counters", since=began, shown={secret["name"]: [secret["version"], secret["id"]] for secret in newest})
        time.sleep(0.05)


@scenario(110, hosts=3, disks="c")
def orders_in_flight(f: Fleet) -> None:
    """A leader works out orders ahead of its log. It fails in each way with a dozen in flight, while rollouts run."""
    def restart(leader: str, how: str) -> None:
        getattr(f, how)(leader)
        time.sleep(random.uniform(0, 2))
        f.start(leader)

    def black_out(_: str) -> None:
        with f.outage():
            f.reboot(*f.controllers)

    faults = [
        lambda leader: restart(leader, "kill"),
        lambda leader: restart(leader, "power_off"),
        lambda leader: during(f.frozen(leader), random.uniform(2, 6)),
        lambda leader: during(f.frozen(leader), random.uniform(0.3, 1.5)),
        lambda leader: during(f.split([leader], f.controllers), 5),  # It still takes orders.
        lambda leader: during(f.split([c for c in f.controllers if c != leader], [leader], "one-way"), 5),
        black_out,
    ]
    cold_boots(f)
    storm = Storm(f)
    f.apply()
    f.settle("first")
    f.apply(waves=(40, 100), deadline=45)
    for controller in f.controllers:
        background(read_counters, f, controller)
    with unrest(storm):
        for fault in random.sample(faults * 2, 2 * len(faults)):
            leader, answered = f.the_leader(), threading.Semaphore(0)
            writers = [background(count_up, f, leader, answered) for _ in range(WRITERS)]
            for _ in range(random.randrange(WRITERS, WRITERS * BURST // 3)):
                answered.acquire(timeout=PATIENCE)
            fault(leader)
            for writer in writers:
                writer.join()
            for controller in f.controllers:
                f.rejoined(controller)
    storm.calm(random.Random(random.random()))
    each_leads(f, "after the faults")


# Going back

@scenario(50, hosts=4)
def restore_changes_no_host(f: Fleet) -> None:
    """The backup names a build that has been rolled back since. Hosts stay on its fix, through faults, before and after `keep`."""
    cold_boots(f)
    f.apply()
    f.settle("first")
    bad = f.settle("bad")
    command(f, "D75", "backup", "fleet.backup")
    backed_up = now()
    f.must("P5", "Rollback", service="app")
    fixed = f.settle("fixed")
    f.due("P6", "fixed", PATIENCE, "a success")
    until(lambda: all(len(pids) == 1 for pids in programs(f).values()), PATIENCE)
    before = programs(f)
    with steady(f, "D75", "fixed", "a restore"):
        with f.outage():
            f.power_off(*f.controllers)
            for controller in f.controllers:
                f.wipe(controller)
            f.start(*f.controllers)
            time.sleep(6)
            f.note("given-up", since=backed_up)
            f.note("kept", v="fixed", id=fixed["id"])
            restore(f, "--backup", "fleet.backup")
        f.fact("D75", f.get("GetService", service="app").get("frozenBecause"), "a service is not frozen after a restore")
        f.kill("r1", "h1")
        f.start("r1", "h1")
        f.reboot("h2")
        with leader_falls(f):
            f.due("P8", "fixed", 30, "a host reboots between a restore and `keep`")
        time.sleep(5)
        with leader_falls(f):
            command(f, "D75", "keep", "--thaw")
        time.sleep(5)
        f.fact("D75", programs(f) | {"h2": []} == before | {"h2": []}, "a restore or `keep` restarted a program")
        stable = f.get("GetService", service="app")["goal"]["stable"]["build"]
        f.fact("D75", stable == fixed["release"]["build"], "after `keep` the goal is not what the hosts run")
        f.fact("D75", is_barred(f, bad), "a build that was rolled back after the backup is not barred after `keep`")
        f.power_off("h3")
        f.wipe("h3")
        f.start("h3")
        f.due("D75", "fixed", PATIENCE, "an emptied host after `keep`")
    f.settle("last")


@scenario(35, hosts=4)
def rollback_to(f: Fleet) -> None:
    """One order undoes three successes and a running rollout, while the leader dies, a host is cut off and another has no power."""
    f.apply()
    _, target, *undone = [f.settle(f"v{n}") for n in range(1, 6)]
    f.apply(waves=(50, 100), bake=600, deadline=2400)
    f.opened(running := f.ship("v6"), "reached")
    code, _ = f.cli("rollback", "app", "--to", "0123456789ab")
    f.fact("D76", code in (1, 2, 4), f"a rollback to an unknown id exits with {code}")
    order = "rollback", "app", "--to", target["id"]
    f.power_off("h1")
    with f.cut("h2"):
        with leader_falls(f):
            key = insist(f, "D76", *order)
        f.due("D76", "v2", promised(10), "a rollback by four releases", f.hosts[2:])
    f.start("h1")
    f.due("D76", "v2", promised(10), "hosts that missed a rollback by four releases")
    with steady(f, "D76", "v2", "a repeat of `rollback --to`"):
        code, _ = f.cli(*order, key=key)
        f.fact("D31", code == 0, f"the repeat of a rollback exits with {code}")
        for rollout in [*undone, running]:
            f.fact("D76", is_barred(f, rollout), f"rollout {rollout['id']} was undone, and its build is not barred")
        f.fact("D76", not is_barred(f, target), "the build that the rollback went to is barred")
        f.reboot("h3")
        f.due("P8", "v2", 30, "a reboot after a rollback")
    f.apply()
    f.settle("v7")


@scenario(50, hosts=4)
def secrets_across_a_rollback(f: Fleet) -> None:
    """A password is changed after a build, and then just before one. Both builds are rolled back, through faults, and the old ones stay unused."""
    def set_password(value: str) -> None:
        f.must("D50", "SetSecret", service="app", name="password", value=encoded(value), rollOut=True)

    def all_have(value: str) -> None:
        def have() -> bool:
            return all(len(pids) == 1 and f.variable(pids[0], "PASSWORD") == value for pids in programs(f).values())
        f.need("D50", until(have, PATIENCE), f"some programs do not have the password {value!r}")
        until(lambda: not f.get("GetService", service="app").get("activeRollout"), PATIENCE)

    def roll_back(rollout: dict, password: str) -> None:
        with f.span("secret", value=password):
            f.power_off("h1")
            with f.cut("h2"), leader_falls(f):
                insist(f, "D50", "rollback", "app", "--rollout", rollout["id"])
            f.start("h1")
            f.due("P5", "v1", promised(10), "a rollback past a change of a secret")
            all_have(password)
            f.fact("D50", is_barred(f, rollout), "the rollback has not barred the last build")
            with f.cut("h3"):
                f.reboot("h3")
                f.due("P8", "v1", 30, "a host reboots cut off", ["h3"])

    set_password("one")
    f.run = {"secrets": {"PASSWORD": {"name": "password"}}}
    f.apply()
    f.settle("v1")
    second = f.settle("v2")
    set_password("two")
    all_have("two")
    roll_back(second, "two")
    set_password("three")
    all_have("three")
    third = f.settle("v3")
    roll_back(third, "three")
    with leader_falls(f):
        insist(f, "D50", "rollback", "app", "--secret", "password")
    all_have("two")
    f.due("D50", "v1", promised(10), "a rollback of a secret")


@scenario(50, hosts=3)
def no_stop_on_a_guess(f: Fleet) -> None:
    """The earlier build cannot start beside the one that is rolled back. Its file forbids a stop, so hosts serve on until one is ordered."""
    f.apply(rollbackDeadlineMs=8000, neverStopFirst=True)
    f.settle("shy", mode="shy")
    rollout = f.settle("locking", mode="lock")
    f.due("P6", "locking", PATIENCE, "a success")
    until(lambda: all(len(pids) == 1 for pids in programs(f).values()), PATIENCE)
    before = {host: pids[0] for host, pids in programs(f).items()}
    with steady(f, "D77", "locking", "a rollback to a build that does not start"):
        insist(f, "P5", "rollback", "app")
        time.sleep(5)
        with leader_falls(f):
            f.kill("h1")
            f.start("h1")
        time.sleep(15)
        f.fact("D77", all(before[host] in pids for host, pids in programs(f).items()), "a healthy program was stopped on a guess")
        named = until(lambda: f.status().get("health", {}).get("kept", {}).get("hosts", {}).get("count") == len(f.hosts), PATIENCE, 0.5)
        f.fact("D77", named, f"the status does not name the hosts that cannot go back: {f.status().get('health')}")
    with leader_falls(f):
        insist(f, "D77", "rollback", "app", "--rollout", rollout["id"], "--stop-first")
    f.due("D77", "shy", promised(10), "`rollback --stop-first`")


# Data

@scenario(70, hosts=3)
def slow_save(f: Fleet) -> None:
    """A program saves its writes only as it stops, and takes longer than the default drain. Its agent or its supervisor dies meanwhile."""
    run = {"data": "db", "env": open_up(f), "drainMs": 0}
    accepted = f.order("ApplyService", service={"name": "unstated", "run": {"command": ["true"], "data": "db", "drainMs": 1000}})
    f.fact("D78", not accepted, "a service with data was accepted, although it does not say how it is replaced")
    f.note("stop-first")
    f.run = run | {"replace": "REPLACE_STOP_FIRST"}
    f.apply()
    f.settle("saver", mode="saver", ms=(DEFAULT_DRAIN + 12) * 1000)
    time.sleep(3)
    with f.excused(*f.hosts):  # Clients wait for less than the save takes.
        f.opened(rollout := f.ship("next"))
        time.sleep(8)
        f.kill("h1")
        f.start("h1")
        f.strike("h2", "supervisor")
        with leader_falls(f):
            pass
        f.succeeds(rollout, "a rollout that waits for programs to save", "D19")
        f.due("D19", "next", PATIENCE, "after a slow save")
    time.sleep(2)
    f.power_off("h3")
    f.wipe("h3")  # The agent's folder goes, and the program's data must stay.
    f.start("h3")
    f.due("D73", "next", PATIENCE, "an emptied host")
    f.settle("last")


# Supervisors

def supervisor_versions(f: Fleet, host: str) -> set[str]:
    versions = set()
    for pid in f.processes(host, "supervisor"):
        with contextlib.suppress(OSError):
            versions.add(f.agents.get(os.stat(f"/proc/{pid}/exe").st_size, "installed"))
    return versions


@scenario(520, hosts=3, rate=15)
def hand_over(f: Fleet) -> None:
    """Supervisors follow an upgrade and its rollback, beside a client that never finishes its request, while other nodes fail."""
    def supervisors_become(version: str, minutes: int) -> None:
        with contextlib.ExitStack() as stack:
            for host in f.hosts:
                stack.enter_context(socket.create_connection((f.ip[host], FRONT))).sendall(b"POST /q HTTP/1.1\r\nHost: app\r\n")
            with unrest(Storm(f), f.controllers, f.relays, orders=False):
                done = until(lambda: all(supervisor_versions(f, host) == {version} for host in f.hosts), minutes * 60, 1)
        f.need("D79", done, f"the supervisors should be {version}, and are { {host: supervisor_versions(f, host) for host in f.hosts} }")

    f.apply()
    f.settle("v1")
    before = programs(f)
    with steady(f, "D66", "v1", "the replacement of supervisors"):
        code, upgrade = f.cli("upgrade", f.agent("agent"), "--waves", "100", "--bake", "2s", version="agent")
        f.need("D66", code == 0, f"an upgrade exits with {code}: {upgrade}")
        supervisors_become("agent", 8)
        insist(f, "D66", "rollback", AGENT, "--rollout", upgrade["id"])
        agents_become(f, "installed", "after a rollback")
        supervisors_become("installed", 4)
        f.fact("D66", programs(f) == before, "a supervisor's replacement restarted a program")
    f.settle("v2")
