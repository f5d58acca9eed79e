"""Shards stay up while their replicas switch, die and are drained. replicas.py has the rules."""
import http.client
import time

from fleet import PATIENCE, Fleet
from machines import FRONT, background, now, until
from scenarios import scenario

SHARD = {"h1": "a", "h2": "a", "h3": "a", "h4": "b", "h5": "b", "h6": "b"}
LEAD = 1


def ask_if_ready(f: Fleet, host: str) -> None:
    """Checks a host as a load balancer does."""
    while True:
        began, connection = now(), http.client.HTTPConnection(f.ip[host], FRONT, timeout=5)
        try:
            connection.request("GET", "/ready")
            f.note("ready", host=host, since=began, status=connection.getresponse().status)
        except (OSError, http.client.HTTPException):
            f.note("ready", host=host, since=began, status=0)
        connection.close()
        time.sleep(0.1)


def apply(f: Fleet, lead: int) -> None:
    f.run = {"replace": "REPLACE_STOP_FIRST", "home": "HOME_READ_ONLY"} | ({"advertise": {"leadMs": 1000 * lead}} if lead else {})
    f.apply(bake=0, maxUnavailablePer={"shard": {"hosts": 1}})
    f.note("shards", shard=SHARD, keep=1, lead=lead)


def change(f: Fleet, action: str, *hosts: str, **more: bool) -> None:
    for host in hosts:
        f.must("D200", "ChangeNode", action="ACTION_" + action, name=host, **more)


@scenario(40)
def shards(f: Fleet) -> None:
    """One dead replica holds up nothing, and the last is stopped neither for a build nor for a drain."""
    f.note("stop-first")
    for host, shard in SHARD.items():
        f.must("D200", "ChangeNode", action="ACTION_LABEL", name=host, setLabels={"shard": shard})
    # A new fleet takes a drain, and the keys, once its controllers have told each other their versions.
    f.need("D200", until(lambda: f.order("ChangeNode", action="ACTION_DRAIN", name="h1"), PATIENCE), "a sound fleet takes no drain")
    change(f, "UNDRAIN", "h1")
    apply(f, LEAD)
    f.settle("v1")
    for host in f.hosts:
        background(ask_if_ready, f, host)

    with f.excused("h4", "h5", "h6"):
        change(f, "DRAIN", "h4", "h5", "h6")
        f.kill(leader := f.the_leader())
        last = until(lambda: (status := f.status()).get("drained", {}).get("count") == 2 and status.get("neededReplicas"), PATIENCE)
        needed = f.need("D201", last, "the drain of a shard does not stop two replicas, and name the third")["names"]
        f.start(leader)
        f.need("D201", until(lambda: sum(not f.serving[host][0] for host in ["h4", "h5", "h6"]) == 2, PATIENCE), "drained hosts go on serving")
        change(f, "UNDRAIN", *needed, *{"h4", "h5", "h6"} - set(needed))
        f.due("D201", "v1", PATIENCE, "the end of a drain")

    apply(f, 0)
    f.power_off("h1")
    change(f, "EXCLUDE", "h1", untilIncluded=True)
    f.succeeds(f.ship("v2"), "a sound build, with one replica of three dead,", "D200")

    f.power_off("h2")
    change(f, "EXCLUDE", "h2", "h3", untilIncluded=True)
    f.succeeds(f.ship("v3"), "a sound build, with a shard's last replica excluded,", "D200")
    f.due("D200", "v2", PATIENCE, "a success without the last replica", ["h3"])

    f.start("h1", "h2")
    f.due("D200", "v3", PATIENCE, "the return of the other replicas")
    change(f, "INCLUDE", "h1", "h2", "h3")
    f.must("P5", "Rollback", service="app")
    f.due("P5", "v2", PATIENCE, "a rollback in turns")
