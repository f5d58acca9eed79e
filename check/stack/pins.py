"""Pins hold through faults, reach only their own hosts, and give way to a rollback."""
import time

from fleet.undoing import leader_falls
from harness.system import until
from stack import faults
from stack.order import first_start
from stack.rig import SHIPPING, Stack
from stack.suite import scenario


def is_built(f: Stack, change: str, service: str) -> None:
    built = until(lambda: f.stage_of(change, service)[0] not in ("", "waiting", "building"), SHIPPING, 0.3)
    f.need("P9", built, f"{change} is never built for {service}")


def hotfix_through(f: Stack, *troubles: faults.Fault) -> None:
    f.begin("front")
    hotfix = f.branch("hotfix", "front")
    f.do("D135", "pin", "front", "--ref", "hotfix", "--until-merged", "--reason", "an outage")
    f.serves("hotfix", promise="D135")
    with f.stays("D135", "front", "hotfix"):
        for fault in troubles:
            f.merge(name := fault.__name__)
            fault(f, "h1")
            is_built(f, name, "front")
            time.sleep(2)
            f.fact("D135", f.stage_of(name)[0] != "live", f"{name} is shown as live, and hosts run a hotfix that lacks it")
        f.git(f"cherry-pick {hotfix}")
        f.push()
        f.serves(name, promise="D135")
        f.is_live(name, promise="D135")


@scenario(40, hosts=3)
def hotfix_is_not_overwritten(f: Stack) -> None:
    """A commit that lacks a pinned hotfix waits, although the leader dies, until the hotfix has been cherry-picked."""
    hotfix_through(f, faults.leader)


@scenario(120, hosts=3, disks="h", arm64=("h2",))
def hotfix_through_faults(f: Stack) -> None:
    """The same on two processors, with each fault."""
    hotfix_through(f, *faults.ALL)


@scenario(240, disks="h")
def pins_through_faults(f: Stack) -> None:
    """One replica runs a pull request and another is held, while commits ship and each fault strikes both. A rollback then ends both pins, with
    one of the hosts off. What it has barred cannot be pinned."""
    f.begin("back")
    f.merge("feature")
    f.is_live("feature")
    f.branch("pull", "back")
    with f.span("pin", hosts=["h1"], ref="pull"), f.span("pin", hosts=["h4"], ref=None):
        with leader_falls(f):
            f.do("D136", "pin", "back", "h1", "--ref", "pull", "--reason", "a trial")
        f.do("D136", "pin", "back", "h4", "--reason", "debugging")
        f.serves("pull", hosts=["h1"], promise="D136")
        first = faults.ALL[0].__name__
        for fault in faults.ALL:
            with f.stays("D136", "back", "pull", hosts=["h1"]), f.stays("D136", "back", "feature", lacks=first, hosts=["h4"]):
                f.merge(name := fault.__name__)
                fault(f, "h1")
                fault(f, "h4")
                f.is_live(name)
                f.serves("pull", hosts=["h1"], promise="D136")
                f.serves("feature", lacks=first, hosts=["h4"], promise="D136")
        f.power_off("h4")
        with leader_falls(f):
            f.do("D137", "rollback", "back", "--to", f.events("change", name="base")[0]["id"], "--reason", "the feature is bad")
    faults.power(f, "h1")
    f.start("h4")
    f.serves("base", lacks="feature", promise="D137")
    with f.stays("D137", "back", "base", lacks="feature"):
        for hosts in ["h2"], []:
            code, text = f.attempt("pin", "back", *hosts, "--release", f.events("change", name="feature")[0]["id"], "--despite-freeze", "--reason", "a look")
            f.fact("D137", code != 0, f"a barred release was pinned: {text}")


@scenario(60, hosts=3)
def pin_of_barred_bytes(f: Stack) -> None:
    """A ref is built to the very bytes that a rollback has barred. Another crashes. Neither stays, and the train goes on."""
    f.begin("front")
    f.merge("feature")
    f.is_live("feature")
    f.git("branch same")
    f.do("P5", "rollback", "front", "--reason", "the feature is bad")
    f.serves("base", lacks="feature", promise="P5")
    with f.stays("D137", "front", "base", lacks="feature"):
        for hosts in ["h1"], []:
            with leader_falls(f):
                code, text = f.attempt("pin", "front", *hosts, "--ref", "same", "--despite-freeze", "--reason", "a look")
            f.fact("D137", code != 0, f"a ref with barred bytes was pinned: {text}")
    f.merge("no-feature", removes="feature")
    f.do("P9", "thaw", "front")
    f.is_live("no-feature")
    f.branch("crashes", "front", does="crash")
    with f.span("pin", hosts=["h1"], ref="crashes"):
        code, text = f.attempt("pin", "front", "h1", "--ref", "crashes", "--reason", "a trial")
        f.fact("D136", code == 3, f"the pin of a ref that crashes gave {code}: {text}")
    f.merge("last")
    f.serves("last")


@scenario(60, hosts=3)
def pins_keep_the_order(f: Stack) -> None:
    """The frontend is pinned to a ref on top of a commit that the backend lacks. Later the backend has it, and is rolled back under such a pin."""
    f.begin("back", "front")
    f.do("P9", "freeze", "back", "--reason", "not yet")
    f.merge("feature")
    is_built(f, "feature", "front")
    f.branch("pull", "front")
    with f.span("pin", hosts=f.hosts, ref="pull"):
        for hosts in ["h1"], []:
            f.attempt("pin", "front", *hosts, "--ref", "pull", "--reason", "too soon", "--detach")
            time.sleep(10)
            f.attempt("unpin", "front")
        f.do("P9", "thaw", "back")
        f.is_live("feature")
        f.do("D136", "pin", "front", "h1", "--ref", "pull", "--reason", "a trial")
        first_start(f, "front", "pull")
        with leader_falls(f):
            f.do("D132", "rollback", "back", "--reason", "it is slow")
    f.serves("base", lacks="feature", promise="D132")


@scenario(60, hosts=3)
def pins_go_back_with_the_backend(f: Stack) -> None:
    """A host of the frontend is held on a release that the backend's rollback takes with it. Nor can that release be pinned afterwards."""
    f.begin("back", "front")
    feature = f.merge("feature")
    f.is_live("feature")
    with f.span("pin", hosts=["h1"], ref=None):
        f.do("D136", "pin", "front", "h1", "--reason", "debugging")
        f.roll_back("D132", "back")
    f.serves("base", lacks="feature", promise="D132")
    for hosts in ["h2"], []:
        f.attempt("pin", "front", *hosts, "--release", feature, "--reason", "a look")


@scenario(60, hosts=3)
def backend_is_pinned_back(f: Stack) -> None:
    """The whole backend is pinned to an older release, and later to a hotfix on an older base. What it then lacks does not reach the frontend."""
    f.begin("back", "front")
    base = f.events("change", name="base")[0]["id"]
    for name, pin in ("feature", ["--release", base]), ("another", ["--ref", "before-another"]):
        f.branch(f"before-{name}", "back")
        f.do("P9", "freeze", "front", "--reason", "not yet")
        f.merge(name)
        f.is_live(name, "back")
        f.do("D135", "pin", "back", *pin, "--reason", "an outage")
        f.serves("base", lacks=name, service="back", promise="D135")
        with f.stays("D130", "front", "base", lacks=name):
            f.do("P9", "thaw", "front")
            time.sleep(8)
            f.fact("D42", (stage := f.stage_of(name, "back"))[0] != "live", f"no host of back has {name}, which is shown as {stage}")
        f.do("D135", "unpin", "back")
        f.serves(name)


@scenario(90, hosts=3)
def hotfix_outlasts_the_rest(f: Stack) -> None:
    """A hotfix stays through a new setting, a rollback in the backend of a commit that it lacks, and a merge that is reverted at once."""
    f.begin("back", "front")
    hotfix = f.branch("hotfix", "front")
    f.do("D135", "pin", "front", "--ref", "hotfix", "--until-merged", "--reason", "an outage")
    f.serves("hotfix", service="front", promise="D135")
    with f.stays("D135", "front", "hotfix"):
        f.merge("feature")
        f.define("front", "back", env={"SETTING": "new"})
        f.is_live("feature", "back")
        f.roll_back("D132", "back")
        f.merge("fix", "back")
        f.do("P9", "thaw", "back")
        f.is_live("fix")
        f.git(f"cherry-pick {hotfix}")
        f.git("revert --no-edit HEAD")
        f.merge("page", "front")
        is_built(f, "page", "front")
        time.sleep(8)
    f.attempt("unpin", "front")
    f.serves("page", service="front")
