"""Storms of faults and orders alternate with calms, in which the fleet must come right."""
import random
import time
from collections.abc import Callable

import people
from fleet import background, need, now, until  # type: ignore[import-not-found]
from stack import DATA, HOSTS, PORTS, RACKS, SERVICES, SHARD, Stack

STORM = 80
PATIENCE = 150  # for a calm, which takes a sound fleet about 30 s

Errand = Callable[[Stack, random.Random], None]


def strike_a_server(f: Stack, chance: random.Random) -> None:
    name = chance.choice([f.leader()] * 4 + f.controllers + f.stores + f.relays + f.builders)
    how, seconds = chance.choice(["kill", "freeze", "cut", "wipe"]), chance.uniform(1, 7)
    if how in ("freeze", "cut"):
        getattr(f, how)(name, seconds)
    else:
        f.kill(name)
        if how == "wipe":
            f.empty(name)
        time.sleep(seconds / 2)
        f.start(name)
    if name in f.controllers:
        back = until(lambda: (d := f.ask("Describe", at=name)).get("leader") and not d.get("waitingBecause"), 90)
        need(f.fact("D55", back, f"{name} does not come back: {f.ask('Describe', at=name)}"), "a controller is missing")
    time.sleep(chance.uniform(3, 9))


def strike_hosts(f: Stack, chance: random.Random) -> None:
    f.over.wait(chance.uniform(3, 12))
    hosts = chance.choice(list(RACKS.values())) if chance.random() < 0.35 else [chance.choice(HOSTS * 2 + f.canaries)]
    how = chance.choice(["power", "power", "cut"] + ["kill", "freeze", "wipe", "slow", "slow"] * (len(hosts) == 1))
    seconds = chance.choice([1, 3, 6, 14, 22])
    match how:
        case "power" | "wipe":
            f.power_cut(*hosts)
            if how == "wipe":
                f.empty(*hosts)
            time.sleep(seconds)
            f.start(*hosts)
        case "cut":
            with f.cut_off(*hosts):
                time.sleep(seconds)
        case "kill":
            f.kill(*hosts)
            time.sleep(seconds)
            f.start(*hosts)
        case "freeze":
            f.freeze(hosts[0], seconds)
        case "slow":
            f.slow_down(hosts[0], 25)
    f.note("healed", on=hosts)


def thaw_services(f: Stack) -> None:
    for name in SERVICES:
        if f.ask("GetService", service=name).get("frozenBecause"):
            f.order("thaw", name, "--all", "--ship-again", "--replace-hotfix")


def lose_every_log(f: Stack, chance: random.Random) -> None:
    """Takes a backup, lets the storm go on, and then loses the disks of all controllers."""
    time.sleep(chance.uniform(0, 15))
    backed_up, backup = now(), f.fresh("out/backup")
    need(until(lambda: f.cli("backup", backup)[0] == 0, 60, 1), "there is no backup")
    strike_a_server(f, chance)
    time.sleep(chance.uniform(5, 20))
    f.kill(*f.controllers)
    f.note("loss", since=backed_up)
    for name in f.controllers:
        f.empty(name)
    f.start(*f.controllers)
    time.sleep(5)
    order = "restore", "c1", "--reason", "fire", "--accept-data-loss", "--recovery-key", "keys/recovery.key", "--backup", backup
    need(f.fact("D60", until(lambda: f.cli(*order)[0] == 0, 90, 1), "a restore is not carried out"), "there was no restore")
    f.note("restored")
    time.sleep(chance.uniform(2, 10))
    f.note("keeping")
    need(f.fact("D75", until(lambda: f.cli("keep", "--thaw")[0] == 0, 90, 1), "`keep` is not carried out"), "nothing was kept")
    f.note("kept")
    for bar in f.events("bar"):  # Those that `keep` brings back are not listed, so only an order shows them.
        f.order("ship", bar["service"], "--build", bar["build"], "--despite-freeze", "--replace-hotfix", "--detach")
    time.sleep(chance.uniform(2, 8))
    thaw_services(f)


def storm(f: Stack, seed: str, restores: bool, only: list[str]) -> None:
    def repeat(errand: Errand) -> None:
        chance = random.Random(f"{seed} {errand.__name__}")
        if errand is strike_a_server and restores:
            lose_every_log(f, chance)
        while not f.over.is_set():
            errand(f, chance)

    chosen = [errand for errand in people.SOMETIMES if errand.__name__ in only] or random.Random(seed).sample(people.SOMETIMES, 8)
    errands: list[Errand] = [*people.ALWAYS, *chosen, strike_a_server, strike_hosts]
    f.note("storm", errands=[errand.__name__ for errand in errands], restores=restores)
    f.over.clear()
    threads = [background(repeat, errand) for errand in errands]
    time.sleep(STORM)
    f.over.set()
    for thread in threads:
        thread.join()


def end_every_order(f: Stack) -> None:
    """A restore may have lost the orders that ended them."""
    f.order("thaw", "--fleet", "--all")
    for host in HOSTS:
        f.order("hosts", "undrain", host, "--all")
    for service in [*PORTS, "model"]:
        f.order("unpin", service, "--all")
    f.order("try", "api", "--end")
    for name, commit in list(f.ids.items()):
        if any(e["args"][:3] == ["hold", "api", commit] for e in f.events("sent")):
            until(lambda n=name: f.stage(n, "api") != "None", 5)  # A connection from before a restore gives no answer.
            f.order("free", "api", commit)


def amiss(f: Stack) -> list[str]:
    """Says which clients do not get the branch's tip, the stable build or the stable data."""
    stable = {name: f.services[name].get("goal", {}).get("stable", {}) for name in SERVICES}
    data = {name: next((e["name"] for e in f.events("data") if 0 <= int(stable[name].get("sizeBytes", 0)) - e["size"] < 100), None) for name in DATA}
    tips = {name: f.tip_of(name) for name in ("api", "web")}
    wrong = [f"{name} has a rollout" for name in SERVICES if f.services[name].get("activeRollout")]
    for (service, host), answer in f.answers.items():
        wanted = {"v": tips[service]} if service in tips else {"build": stable[service].get("build"), "model": data["model"],
                                                              "index": data[f"index-{SHARD[host]}"]}
        for key, value in wanted.items():
            if answer.get(key) != value:
                differs = set(str(value).split()) ^ set(answer.get(key, "").split())
                wrong.append(f"{service} on {host}: {answer.get('error') or sorted(differs)}")
    return wrong


def calm(f: Stack) -> bool:
    began = now()
    end_every_order(f)

    def settled() -> bool:
        thaw_services(f)
        people.resolve(f, random.Random())
        return not amiss(f)

    thaw_services(f)
    f.land(f.fresh("c"), ["api", "web"])
    if not until(settled, PATIENCE, 0.5):
        for words in [["status", name] for name in SERVICES] + [["commits", "api"], ["commits", "web"], ["hosts", "--troubled"], ["backup", "unsettled"]]:
            f.cli(*words)
        f.note("unsettled", services=f.services, hosts=f.ask("ListHosts"))
        return bool(f.fact("D34", False, f"a calm does not settle in {PATIENCE} s: {amiss(f)}"))
    f.note("calm", since=began)

    def not_live() -> list[str]:
        return [f"{name} in {service}" for service in ("schema", "api", "web") for name in f.tip_of(service).split()[-15:]
                if name in f.ids and f.stage(name, service) != "live"]
    f.fact("D42", until(lambda: not not_live(), 30, 1), f"every host runs the branch, and these are not shown as live: {not_live()}")
    f.read_rollouts(1000)
    asked = now()
    f.note("audit", since=asked, lines=[record["what"] for record in until(lambda: f.ask("ListAudit", limit=10000), 30)["records"]])
    return True


def play(f: Stack, seed: int, storms: int, only: list[str]) -> None:
    """Every second storm has a restore. With an odd seed, the first has."""
    f.set_up(random.Random(seed))
    for n in range(storms):
        storm(f, f"{seed} {n}", restores=(seed + n) % 2 == 1, only=only)
        if not calm(f):
            return
