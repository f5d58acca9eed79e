"""A program's data changes apart from it. What each program sees is read through its own root."""
import os
import time
from typing import Any

from fleet import PATIENCE, Fleet
from machines import background, read, until
from scenarios import promised, scenario, told

# The program itself loads nothing, so the command that confirms a version stands in for that.
CONFIRM = ["/bin/sh", "-c", 'cd -P "$DATA_MODEL" && ! grep -q bad text && basename "$PWD"']


def sees(f: Fleet, host: str, name: str) -> dict[int, str]:
    """Returns the text of some data, as each of the host's programs sees it."""
    programs = [pid for pid in f.processes(host, "program") if read(f"/proc/{pid}/comm").strip() == "prog"]
    return {pid: text for pid in programs if (text := read(f"/proc/{pid}/root{f.variable(pid, 'DATA_' + name.upper())}/text"))}


def ship(f: Fleet, service: str, text: str) -> Any:
    os.makedirs(folder := f"images/data/{text}")
    with open(f"{folder}/text", "w") as file:
        file.write(text)
    code, rollout = f.cli("ship", folder, "-s", service, "--detach")
    return f.need("D300", code == 0 and rollout, f"a sound fleet takes no data: {rollout}")


def all_see(f: Fleet, name: str, text: str) -> bool:
    return all(set(sees(f, host, name).values()) == {text} for host in f.hosts)


@scenario(50)
def data_services(f: Fleet) -> None:
    """Data changes in place and by a restart. A bad model is stopped in the first wave while the leader dies, and the code stays."""
    for name, waves in [("model", [30, 100]), ("index", [100])]:
        service = {"name": name, "run": {"readers": ["app"]}, "policy": {"wavesPercent": waves, "bakeMs": 1000, "deadlineMs": 150_000}}
        f.must("D300", "ApplyService", service=service)
        f.succeeds(ship(f, name, f"first {name}"), f"the first {name}", "D300")
    f.run = {"reads": {"index": {}, "model": {"reload": "RELOAD_WATCH", "confirmCommand": CONFIRM, "timeoutMs": 6000}}}
    f.apply()
    code = f.settle("v1")
    programs = {pid for host in f.hosts for pid in sees(f, host, "model")}

    f.succeeds(ship(f, "model", "second model"), "a sound model", "D300")
    f.need("D300", all_see(f, "model", "second model"), "a model has succeeded, and some program does not see it")

    had_bad: set[str] = set()

    def watch() -> None:
        while True:
            for host in f.hosts:
                if "bad model" in sees(f, host, "model").values():
                    had_bad.add(host)
            time.sleep(0.2)
    background(watch)
    rollout = ship(f, "model", "bad model")
    f.need("D301", until(lambda: had_bad, PATIENCE), "no program is given the new model")
    f.kill(leader := f.the_leader())
    ending = f.ending(rollout)
    f.start(leader)
    f.need("D301", ending.get("cause") == "CAUSE_VERDICT", f"a bad model ended with {told(ending)}")
    f.need("P5", until(lambda: all_see(f, "model", "second model"), promised(10)), "a program keeps a model that has been rolled back")
    f.fact("D301", len(f.rollout(rollout)["waves"]) == 1 and len(had_bad) < len(f.hosts), f"a bad model reached {sorted(had_bad)}")
    f.fact("D301", f.status().get("stableBuild") == code["release"]["build"], "the code went with a bad model")
    f.fact("D300", programs == {pid for host in f.hosts for pid in sees(f, host, "model")}, "a program was restarted for a change in place")
    f.rejoined(leader)

    f.succeeds(ship(f, "index", "second index"), "a sound index", "D300")
    f.need("D300", until(lambda: all_see(f, "index", "second index"), PATIENCE), "an index has succeeded, and some program does not see it")
    with f.excused("h1"), f.cut("h1"):
        f.reboot("h1")
        f.due("P8", "v1", 30, "a reboot while cut off, with data to start on", ["h1"])
        f.fact("D300", list(sees(f, "h1", "model").values()) == ["second model"], "a host that is cut off starts on other data than its last good")
