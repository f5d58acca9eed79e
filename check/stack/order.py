"""Services keep their order, and a migration runs at most once."""
import contextlib
import json
import random
import time
from collections.abc import Iterator
from pathlib import Path

from fleet.undoing import leader_falls
from harness.record import Event
from harness.system import sh, until
from stack import faults
from stack.rig import SHIPPING, Stack
from stack.suite import scenario


@contextlib.contextmanager
def slow_migrations() -> Iterator[None]:
    Path("gate").touch()
    yield
    Path("gate").unlink()


def first_start(f: Stack, service: str, change: str) -> Event:
    starts = until(lambda: [e for e in f.events("start", service=service) if change in e["v"].split()], SHIPPING, 0.05)
    f.need("P9", starts, f"{service} never started {change}: {f.stage_of(change, service) if not starts else ''}")
    return dict(starts[0])


def awaits_a_person(f: Stack) -> bool:
    return f.status_of("schema").get("singleRun", {}).get("result") in ("RESULT_FAILED", "RESULT_UNKNOWN")


def see_through(f: Stack, change: str) -> None:
    """Waits for a migration to end. If a person is asked, it gives the fleet time to run it again unasked, and then says that it is done."""
    until(lambda: awaits_a_person(f) or f.stage_of(change, "schema")[0] == "live", SHIPPING, 0.3)
    if awaits_a_person(f):
        time.sleep(3)
        f.do("D134", "resolve", "schema", "--done", "--reason", "the column is there")
        f.saw(f"a person was asked about {change}")
    f.is_live(change, "schema")


@scenario(40, hosts=3)
def chain_keeps_its_order(f: Stack) -> None:
    """A commit changes a migration, a backend and a frontend, and the leader dies while the migration runs. Then the backend is rolled back."""
    f.begin("schema", "back", "front", keep=2)
    with slow_migrations():
        f.merge("feature")
        faults.leader(f, first_start(f, "schema", "feature")["host"])
    f.is_live("feature")
    f.do("D132", "rollback", "back", "--reason", "it is slow")
    f.serves("base", lacks="feature", promise="D132")


@scenario(300, disks="h")
def chain_through_faults(f: Stack) -> None:
    """Each fault strikes the first host to take a commit in the backend. Every other commit is rolled back, as the leader or that host fails again."""
    f.begin("schema", "back", "front")
    for i, fault in enumerate(random.sample(faults.ALL, len(faults.ALL))):
        f.merge(name := fault.__name__)
        fault(f, host := first_start(f, "back", name)["host"])
        if i % 2:
            f.is_live(name)
            continue
        first_start(f, "front", name)
        time.sleep(random.choice([0, 5]))
        with leader_falls(f):
            f.roll_back("D132", "back")
            if fault is not faults.leader:
                fault(f, host)
        f.serves("base", lacks=name, promise="D132")
        f.merge(f"fix{i}", "back")
        f.do("P9", "thaw", "back")
        f.serves(name)
        f.is_live(name)


@scenario(150, hosts=3, disks="h", stamped=True)
def migration_through_faults(f: Stack) -> None:
    """Each fault strikes while a migration runs. Then its host returns with the disk that it had before, and then everything loses power."""
    f.begin("schema", deadline="90s")
    for fault in faults.ALL:
        with slow_migrations():
            f.merge(name := fault.__name__)
            fault(f, first_start(f, "schema", name)["host"])
        see_through(f, name)
    f.power_off(*f.hosts)
    for host in f.hosts:
        f.snapshot(host)
    f.start(*f.hosts)
    for name in "old-disk", "blackout":
        with slow_migrations():
            f.merge(name)
            host = first_start(f, "schema", name)["host"]
            f.power_off(*(nodes := f.nodes if name == "blackout" else [host]))
            if name == "old-disk":
                f.go_back(host)
            with f.outage():
                f.start(*nodes)
        see_through(f, name)


@scenario(150, hosts=3, disks="h")
def migration_at_its_permit(f: Stack) -> None:
    """Each fault strikes a host as soon as it has been chosen for a migration, when that may or may not have begun."""
    def chosen() -> str | None:
        run = f.status_of("schema").get("singleRun", {})
        return run.get("host") if run.get("rollout") not in earlier else None

    f.begin("schema", deadline="90s")
    for fault in faults.ALL:
        earlier = {r["id"] for r in f.get("ListRollouts", limit=1000)["rollouts"]}
        f.merge(name := fault.__name__)
        fault(f, f.need("P9", until(chosen, SHIPPING, 0.005), f"no host was chosen for {name}"))
        see_through(f, name)


@scenario(60, hosts=3)
def migration_is_not_repeated(f: Stack) -> None:
    """Whatever would restart another program: a new setting, a revert to earlier bytes, a failure, a rollback, a drain, a pin and a reboot."""
    f.begin("schema")
    first = f.merge("column")
    f.is_live("column")
    f.define("schema", env={"SETTING": "new"})
    f.merge("index")
    f.is_live("index")
    f.merge("no-index", removes="index")
    f.is_live("no-index")
    f.merge("broken", does="crash")
    f.need("D134", until(lambda: awaits_a_person(f), SHIPPING), "nobody is asked about a migration that has failed")
    f.change("mended", "schema", removes="broken")
    f.merge("table")
    faults.leader(f, "")
    f.do("D134", "resolve", "schema", "--retry", "--reason", "it is mended")
    see_through(f, "table")
    f.attempt("rollback", "schema", "--reason", "a mistake")
    f.attempt("thaw", "schema")
    f.attempt("pin", "schema", "h1", "--release", first, "--reason", "a mistake", "--detach")
    with f.drain(host := f.events("start")[-1]["host"], [host]), f.span("drained", hosts=[host]):
        f.merge("view")
        f.is_live("view")
    f.reboot(*f.hosts)
    f.merge("last")
    see_through(f, "last")


@scenario(60, hosts=3, stamped=True)
def migration_is_called_done(f: Stack) -> None:
    """A migration fails half-way, and a person finishes it by hand. Builds differ each time, and none of that commit may run again."""
    f.begin("schema", "front")
    f.merge("halfway", "schema", does="crash")
    see_through(f, "halfway")
    f.merge("page", "front")
    f.is_live("page")
    f.change("column", "schema", removes="halfway")
    f.merge("index")
    f.is_live("index")
    f.roll_back("D132", "schema")
    f.serves("page", lacks="index", promise="D132")
    f.do("P9", "thaw", "schema")
    f.merge("another-page", "front")
    time.sleep(10)


@scenario(60, hosts=3)
def migration_across_a_restore(f: Stack) -> None:
    """The controllers go back to a backup from before a migration ran."""
    f.begin("schema")
    sh(f"{f.binary} backup fleet.backup --identity keys/admin")
    f.merge("column")
    f.is_live("column")
    with f.outage():
        f.power_off(*f.controllers)
        for controller in f.controllers:
            f.wipe(controller)
        f.start(*f.controllers)
        time.sleep(6)
        f.note("given-up")
        sh(f"{f.binary} restore c1 --backup fleet.backup --accept-data-loss --reason fire --identity keys/admin")
    f.attempt("keep", "schema", "--recorded")
    f.attempt("thaw", "schema")
    see_through(f, "column")
    f.merge("index")
    f.is_live("index")


@scenario(90, hosts=3)
def chain_goes_back_together(f: Stack) -> None:
    """The first of three services is rolled back as the leader dies. A commit for the last alone then ships nothing that the others lack."""
    f.begin("schema", "back", "front")
    f.merge("feature")
    f.is_live("feature")
    build = first_start(f, "front", "feature")["build"]
    with leader_falls(f):
        f.roll_back("D132", "schema")
    f.merge("page", "front")
    f.serves("base", lacks="feature", promise="D132")
    f.attempt("ship", "--build", build, "--service", "front", "--detach")
    time.sleep(5)
    f.merge("fix", "schema")
    f.do("P9", "thaw", "schema")
    f.serves("feature")
    f.is_live("page")


@scenario(50, hosts=3)
def what_waits_says_so(f: Stack) -> None:
    """A commit waits in the backend for drains, and so in the frontend too. A circle is refused, and a secret's own value changes nothing."""
    f.begin("back", "front")
    Path("circle.yaml").write_text(json.dumps(f.files["back"] | {"after": ["front"]}))
    f.fact("D131", f.attempt("apply", "circle.yaml")[0] == 4, "a circle of services was not refused")
    versions = [f.must("D143", "SetSecret", service="back", name="password", value="eA==") for _ in range(2)]
    f.fact("D143", versions[0]["version"] == versions[1]["version"], f"the same value made a new version: {versions}")
    with f.drain("region=east", ["h1", "h3"]), f.stays("D139", "back", "base", lacks="feature"):
        commit = f.merge("feature")
        faults.leader(f, "")
        awaited = until(lambda: f.ask("GetCommit", commit=commit, service="front").get("awaited"), SHIPPING, 0.3)
        f.fact("D131", awaited and awaited["earlierService"] == "back", f"`where` does not show the wait for back: {awaited}")
        time.sleep(5)
    f.is_live("feature")


@scenario(120, holding=True)
def canaries_keep_the_order(f: Stack) -> None:
    """The frontend's canaries try no commit that the backend holds. One that they are trying leaves them first when the backend is rolled back."""
    f.begin("back", "front")
    with f.span("canary", hosts=["h1", "h2"]):
        f.define("front", "back", bake="8s", canary={"hosts": {"name": ["h1", "h2"]}})
        f.do("P9", "freeze", "back", "--reason", "not yet")
        feature = f.merge("feature")
        f.need("P9", until(lambda: f.stage_of("feature", "back")[0] == "built", SHIPPING, 0.3), "a commit is never built")
        f.do("D131", "hold", feature, "--service", "back", "--reason", "it locks a table")
        f.do("P9", "thaw", "back")
        f.merge("other")
        faults.leader(f, "")
        f.is_live("other", promise="D131")
        f.do("D131", "free", feature, "--service", "back")
        first_start(f, "front", "feature")
        with leader_falls(f):
            f.roll_back("D132", "back")
        f.serves("other", lacks="feature", promise="D132")
        time.sleep(10)
