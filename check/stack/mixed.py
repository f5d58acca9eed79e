"""Orders that race each other, under random faults."""
import itertools
import random
import time

from fleet.hosts import repeating
from harness.system import until
from stack import faults
from stack.order import awaits_a_person
from stack.rig import SHIPPING, Stack
from stack.suite import scenario


def frozen_agent(f: Stack, host: str) -> None:
    with f.frozen(host, "node"):
        time.sleep(random.uniform(1, 6))


def frozen_relay(f: Stack, host: str) -> None:
    with f.frozen(random.choice(f.relays), "node"):
        time.sleep(random.uniform(1, 6))


@scenario(220, disks="h")
def orders_race_for_turns(f: Stack) -> None:
    """Commits, aborts, settings, drains and pins all want turns, and are taken back at any moment. No fault ends a program, so every shard
    must have two replicas up throughout."""
    def pause(most: float) -> None:
        time.sleep(random.uniform(0, most))

    def engineer() -> None:
        pause(25)
        if random.random() < 0.2:
            return f.define("back", keep=2, env={"SETTING": str(next(serial))})
        f.merge(f"c{next(serial)}")
        if random.random() < 0.4:
            pause(8)
            f.attempt("abort", "back", "--reason", "second thoughts")

    def drainer() -> None:
        with f.drain(host := random.choice(f.hosts), [host]):
            pause(5)
        pause(5)

    def pinner() -> None:
        f.branch(ref := f"pull{next(serial)}", "back")
        hosts = random.sample(f.hosts, 2)
        with f.span("pin", hosts=hosts, ref=ref):
            f.attempt("pin", "back", *hosts, "--ref", ref, "--reason", "a trial", "--detach")
            pause(15)
            f.attempt("unpin", "back")
            until(lambda: (status := f.status_of("back")) and not status.get("pins"), SHIPPING, 0.5)

    def harm() -> None:
        random.choice([faults.leader, faults.relays, faults.agent, faults.cut_off, frozen_agent, frozen_relay])(f, random.choice(f.hosts))
        pause(4)

    serial = itertools.count()
    f.begin("back", keep=2)
    with repeating(engineer, drainer, pinner, harm):
        time.sleep(150)
    f.attempt("thaw", "back")
    f.merge("last")
    f.serves("last")


@scenario(300, disks="h", stamped=True, holding=True)
def random_chain(f: Stack) -> None:
    """Commits change any of three services, and the earlier two are rolled back at any moment, under every fault."""
    def engineer() -> None:
        time.sleep(random.uniform(0, 12))
        f.merge(f"c{next(serial)}", *random.sample(list(f.files), random.randint(1, 3)))

    def operator() -> None:
        time.sleep(random.uniform(20, 50))
        service = random.choice(["schema", "back"])
        f.attempt("rollback", service, "--rollout", f.newest_rollout(service), "--reason", "it is slow")
        f.merge(f"fix{next(serial)}", service)
        f.attempt("thaw", service)

    def administrator() -> None:
        time.sleep(3)
        if awaits_a_person(f):
            f.attempt("resolve", "schema", "--done", "--reason", "the column is there")

    def harm() -> None:
        random.choice([*faults.ALL, frozen_agent, frozen_relay])(f, random.choice(f.hosts))
        time.sleep(random.uniform(0, 12))

    serial = itertools.count()
    f.begin("schema", "back", "front")
    with repeating(administrator):
        with repeating(engineer, operator, harm):
            time.sleep(200)
        f.merge("last")
        f.serves("last")
