"""What engineers and operators do. Each function is one person's errand, which a storm repeats beside all the others. Nobody dawdles once it is over."""
import random
import time

from fleet import until  # type: ignore[import-not-found]
from stack import HOSTS, RACKS, Stack


def merge(f: Stack, chance: random.Random) -> None:
    services = chance.choice([["api"], ["web"], ["api", "web"], ["api", "web"], ["schema", "api"], ["schema", "api", "web"]])
    f.land(f.fresh("c"), services)
    f.over.wait(chance.uniform(3, 10))


def break_and_mend(f: Stack, chance: random.Random) -> None:
    f.over.wait(chance.uniform(0, 25))
    bad = f.land(f.fresh("x"), chance.choice([["api"], ["api", "web"]]), "crash")
    f.over.wait(chance.uniform(8, 30))
    f.land(f.fresh("c"), f.touches[bad], mends=bad)


def hold(f: Stack, chance: random.Random) -> None:
    f.over.wait(chance.uniform(0, 15))
    name = f.land(f.fresh("c"), chance.choice([["api"], ["api", "web"]]))
    until(lambda: f.stage(name, "api") != "None", 10)
    if f.order("hold", "api", f.ids[name]):
        f.over.wait(chance.uniform(10, 35))
    f.order("free", "api", f.ids[name])


def pin(f: Stack, chance: random.Random) -> None:
    service, host = chance.choice(["api", "api", "web", "leaf", "model"]), chance.choice(HOSTS)
    if f.order("pin", service, host):
        f.over.wait(chance.uniform(10, 35))
    f.order("unpin", service, host)
    f.over.wait(chance.uniform(1, 8))


def try_out(f: Stack, chance: random.Random) -> None:
    ref = f.branch(f.fresh("try"), "origin/main", chance.choice(["ok", "ok", "crash"]))
    if f.order("try", "api", ref, *chance.sample(HOSTS, chance.choice([1, 2])), "--for", chance.choice(["4s", "20s"]), "--detach"):
        f.over.wait(chance.uniform(10, 30))
    if chance.random() < 0.5:
        f.order("try", "api", ref, "--end")
    f.over.wait(chance.uniform(1, 8))


def hotfix(f: Stack, chance: random.Random) -> None:
    f.over.wait(chance.uniform(0, 25))
    stable = f.services["api"].get("goal", {}).get("stable", {})
    if base := stable.get("hotfixCommit") or stable.get("builtFrom") or stable.get("commit"):
        ref = f.branch(f.fresh("hot"), base)
        if f.order("hotfix", "api", ref, "--detach"):
            f.over.wait(chance.uniform(10, 30))
        f.land(ref, ["api"])


def restart(f: Stack, chance: random.Random) -> None:
    f.over.wait(chance.uniform(5, 25))
    f.order("restart", chance.choice(["api", "web", "leaf"]), *chance.choice([[], [], [f"rack={chance.choice(list(RACKS))}"]]), "--detach")


def undo(f: Stack, chance: random.Random, service: str) -> bool:
    """Undoes the last change, or else everything after the release before the stable one."""
    earlier = [release["rollout"] for release in f.ask("GetService", service=service).get("earlierReleases", [])]
    return chance.random() < 0.5 and f.order("rollback", service) or bool(earlier) and f.order("rollback", service, "--to", earlier[0])


def roll_back(f: Stack, chance: random.Random) -> None:
    f.over.wait(chance.uniform(10, 35))
    if undo(f, chance, service := chance.choice(["api", "api", "web"])):
        f.over.wait(chance.uniform(3, 12))
        f.land(f.fresh("c"), ["api", "web"])
        time.sleep(2)
        f.order("thaw", service, "--ship-again")


def ship_and_perhaps_undo(f: Stack, chance: random.Random, service: str, folder: str, *flags: str) -> None:
    f.order("ship", service, folder, *flags, *["--detach"] * (chance.random() < 0.2), timeout=chance.choice([20, 50]), tries=1)
    f.over.wait(chance.uniform(0, 6))
    if chance.random() < 0.5:
        if flags:
            f.order("rollback", service, *flags)
        else:
            undo(f, chance, service)
    f.over.wait(chance.uniform(1, 12))


def ship_leaf(f: Stack, chance: random.Random) -> None:
    ship_and_perhaps_undo(f, chance, "leaf", f.leaf_folder(chance.choice(["ok"] * 5 + ["crash"])))


def ship_model(f: Stack, chance: random.Random) -> None:
    ship_and_perhaps_undo(f, chance, "model", f.data_folder("model", chance.choice(["m"] * 5 + ["bad", "poison"])))


def ship_index(f: Stack, chance: random.Random) -> None:
    ship_and_perhaps_undo(f, chance, "index", f.index_folder(chance.choice(["i"] * 5 + ["poison"])), "--each")


def drain(f: Stack, chance: random.Random) -> None:
    f.over.wait(chance.uniform(0, 15))
    hosts = chance.choice([[chance.choice(HOSTS)], chance.choice(list(RACKS.values())), chance.sample(HOSTS, 2)])
    f.order("hosts", "drain", *hosts, "--wait", timeout=25, tries=1)
    f.over.wait(chance.uniform(3, 20))
    f.order("hosts", "undrain", *hosts)


def freeze(f: Stack, chance: random.Random) -> None:
    f.over.wait(chance.uniform(10, 35))
    if f.order("freeze", "--fleet"):
        f.over.wait(chance.uniform(5, 15))
    f.order("thaw", "--fleet", "--all")


def resolve(f: Stack, chance: random.Random) -> None:
    """Looks at the database, which here is the record, whenever Fleetwave asks what has become of a migration."""
    run = f.ask("GetService", service="schema").get("singleRun", {})
    if run.get("result") in ("RESULT_UNKNOWN", "RESULT_FAILED"):
        time.sleep(2)
        started = [e for e in f.events("start") if e["service"] == "schema"]
        if run.get("lost"):
            newest = [name for name in list(f.ids) if any(name in e["v"].split() for e in started)][-1]
            f.order("resolve", "schema", "--done", "--through", f.ids[newest], "--run", run["id"])
        else:
            f.order("resolve", "schema", "--done" if any(e["build"] == run["build"] for e in started) else "--retry", "--run", run["id"])
    time.sleep(1)


ALWAYS = [merge, resolve]
SOMETIMES = [break_and_mend, hold, pin, try_out, hotfix, restart, roll_back, ship_leaf, ship_model, ship_index, drain, freeze]
