"""Shards stay up through switches and drains, and hosts with two processors each get their own build."""
import time

from fleet.undoing import leader_falls
from harness.system import now, until
from stack import faults
from stack.order import first_start
from stack.rig import SHIPPING, Stack
from stack.rules import NOTICE
from stack.suite import scenario


def next_to_leave(f: Stack) -> str:
    """Waits until a host's readiness path fails."""
    began = now()
    failed = until(lambda: [e for e in f.events("probe", error="503") if e["since"] > began], SHIPPING, 0.1)
    return str(f.need("D127", failed, "no readiness path has failed")[0]["host"])


def all_are_ready(f: Stack) -> None:
    began = now()
    ready = until(lambda: {e["host"] for e in f.events("probe", error=None) if e["since"] > began} == set(f.hosts), SHIPPING, 0.3)
    f.need("D127", ready, "a healthy host's readiness path goes on failing")


@scenario(240, disks="h")
def shards_through_faults(f: Stack) -> None:
    """Two replicas of three must stay up. Each fault strikes a host whose turn has just begun."""
    f.begin("back", keep=2, waves=[30, 100])
    for fault in faults.ALL:
        all_are_ready(f)
        f.merge(name := fault.__name__)
        fault(f, next_to_leave(f))
        f.is_live(name)
    with leader_falls(f):
        f.do("P5", "rollback", "back", "--reason", "it is slow")
    f.serves("base", lacks=name, promise="P5")
    sums = f.get("GetDeliveryReport", service="back", sinceUnixMs=int(time.time() - 7200) * 1000)["total"]
    f.fact("D144", (sums.get("deployments"), sums.get("withdrawn")) == (1 + len(faults.ALL), 1), f"the report has {sums}")


@scenario(120, disks="h")
def last_replica_stays(f: Stack) -> None:
    """Two replicas of a shard die in a rollout, and are excluded. Neither that nor a drain stops the third, whoever leads, until they return."""
    f.begin("back")
    f.define("back", waves=[30, 100], bake="5s")
    f.merge("feature")
    first = first_start(f, "back", "feature")["host"]
    second, last = [host for host in f.hosts if f.shard[host] == f.shard[first] and host != first]
    f.serves("feature", hosts=[first])
    f.power_off(first, second)
    with f.span("excluded", hosts=[first, second]):
        f.do("D111", "hosts", "exclude", first, second, "--reason", "dead")
        named = until(lambda: last in str(f.status_of("back").get("neededReplicas")), SHIPPING, 0.5)
        f.need("D125", named, f"{last} must wait, and is not named: {f.status_of('back').get('waitingFor')}")
        time.sleep(NOTICE)
        faults.leader(f, last)
        time.sleep(NOTICE)
        with f.drain(last, [last]):
            for fault in faults.leader, faults.relays, faults.agent:
                fault(f, last)
                time.sleep(3)
        f.start(first, second)
        f.serves("feature", promise="D125")
        f.is_live("feature")


@scenario(90, hosts=6, disks="h")
def replicas_return_together(f: Stack) -> None:
    """A whole shard is cut off, and misses a commit. Later it misses a rollback. Each time all its replicas hear of that at once, and take turns."""
    shard, others = f.hosts[:3], f.hosts[3:]
    f.begin("back", keep=2)
    with f.span("excluded", hosts=shard):
        with f.cut(*shard):
            time.sleep(NOTICE)
            f.do("D111", "hosts", "exclude", "shard=1", "--reason", "cut off")
            f.merge("feature")
            f.is_live("feature")
        faults.leader(f, "")
        f.serves("feature", promise="D125")
        with f.cut(*shard):
            f.do("P5", "rollback", "back", "--reason", "it is slow")
            f.serves("base", lacks="feature", hosts=others, promise="P5")
        f.serves("base", lacks="feature", promise="P5")


@scenario(120, disks="h")
def bad_builds_spare_the_shard(f: Stack) -> None:
    """A commit that crashes goes to all hosts in one wave, and such a ref to a whole shard. Then a rollback ends a sound pin of that shard."""
    shard = f.hosts[:3]
    f.begin("back", keep=2)
    f.merge("bad", does="crash")
    faults.leader(f, first_start(f, "back", "bad")["host"])
    f.need("P1", until(lambda: f.stage_of("bad")[0] not in ("", "rolling_out"), SHIPPING, 0.5), "a commit that crashes goes on rolling out")
    f.change("mended", "back", removes="bad")
    f.merge("feature")
    f.serves("feature")
    f.is_live("feature")
    for ref, does in ("crashes", "crash"), ("pull", "ok"):
        f.branch(ref, "back", does)
        with f.span("pin", hosts=shard, ref=ref):
            f.attempt("pin", "back", "shard=1", "--ref", ref, "--reason", "a trial")
            if does == "ok":
                f.serves(ref, hosts=shard, promise="D136")
                with leader_falls(f):
                    f.roll_back("D137", "back")
        f.serves("base", lacks=ref, promise="D137")


@scenario(40, hosts=4)
def drain_spares_a_replica(f: Stack) -> None:
    """A whole shard is drained as the leader dies. Two replicas stop, and stay stopped when their agents restart. The third serves on."""
    def stopped() -> list[str]:
        return [host for host in shard if f.runs_nothing(host)]

    def listed() -> set[str]:
        return {endpoint["host"] for endpoint in f.ask("ListEndpoints", service="back").get("endpoints", [])}

    shard = ["h1", "h2", "h3"]
    f.begin("back")
    with f.drain("shard=1", shard):
        faults.leader(f, "")
        f.need("D128", until(lambda: len(stopped()) >= 2, SHIPPING, 0.3), "a drain does not stop the replicas that the shard can spare")
        with f.span("drained", hosts=(idle := stopped())):
            f.fact("D129", until(lambda: listed() == set(f.hosts) - set(idle), SHIPPING, 0.3), f"{idle} are drained, and the endpoints are {listed()}")
            for host in shard:
                faults.agent(f, host)
            time.sleep(2)
    f.serves("base", promise="D128")


@scenario(240, disks="h")
def drains_through_faults(f: Stack) -> None:
    """A drain races each commit. The drained host then meets a fault, and stays drained."""
    f.begin("back", "front")
    for i, fault in enumerate(faults.ALL):
        drain_beside_a_commit(f, f.hosts[i % len(f.hosts)], fault)


def drain_beside_a_commit(f: Stack, host: str, fault: faults.Fault) -> None:
    f.merge(name := fault.__name__)
    with f.drain(host, [host]):
        f.do("D128", "hosts", "drain", host, "--reason", "repairs", "--wait")
        with f.span("drained", hosts=[host]):
            fault(f, host)
            f.is_live(name)
    f.serves(name, promise="D128")


@scenario(40, hosts=3, arm64=("h2",))
def each_its_own_processor(f: Stack) -> None:
    """One commit reaches amd64 and arm64 in one rollout, although the leader dies and the only arm64 host loses its disk. Then it is rolled back."""
    f.begin("front")
    f.merge("feature")
    faults.leader(f, first_start(f, "front", "feature")["host"])
    f.is_live("feature")
    faults.emptied_disk(f, "h2")
    f.serves("feature")
    f.do("P5", "rollback", "front", "--reason", "it is slow")
    f.serves("base", lacks="feature", promise="P5")


@scenario(240, arm64=("h2", "h3", "h5"), disks="h")
def processors_through_faults(f: Stack) -> None:
    """A chain on two processors meets each fault. A commit that fails only on arm64 then succeeds nowhere."""
    f.begin("schema", "front")
    f.define("front", "schema", waves=[20, 100])
    for fault in faults.ALL:
        f.merge(name := fault.__name__)
        first_start(f, "front", name)
        fault(f, "h2")
        f.is_live(name)
    code, text = f.attempt("ship", f"amd64={f.tools}/prog", f"arm64={f.tools}/prog", "--service", "front")
    f.fact("D142", code != 0 and "and not for" in text, f"one program was taken for both processors: {text}")
    f.merge("bad", "front", does="arm64")
    build = first_start(f, "front", "bad")["build"]
    until(lambda: any("ending" in e["rollout"] and e["rollout"]["release"]["build"] == build for e in f.events("rollout")), SHIPPING, 0.5)
    spared = {"h1", "h4", "h6"} - {e["host"] for e in f.events("start", build=build)}
    f.fact("D141", spared, "a build that fails on arm64 got past its first wave")
    f.change("mended", "front", removes="bad")
    f.merge("last")
    f.serves("last", lacks="bad")
