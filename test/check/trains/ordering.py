"""A scenario in which the service comes after a migration."""
import os
import time

from fleet import Fleet, need, until, yaml
from scenarios import scenario

MIGRATION = 'echo "start {name} $FLEETWAVE_HOST" >>{dir}/runs; while [ -e {dir}/gate ]; do sleep 0.1; done; echo "done {name} -" >>{dir}/runs'


def migration(f: Fleet, name: str) -> str:
    """Commits a change to the service together with a migration, which replaces the one before."""
    f.write("schema/run", MIGRATION.format(name=name, dir=f.dir))
    return str(f.change(name))


def runs(f: Fleet) -> list[list[str]]:
    with open(f"{f.dir}/runs") as file:
        return [line.split() for line in file]


def runner_of(f: Fleet, name: str) -> str:
    return str(need(until(lambda: [host for what, run, host in runs(f) if (what, run) == ("start", name)], 90), f"{name} was never started")[0])


def stays_off_the_hosts(f: Fleet, name: str, when: str) -> None:
    need(until(lambda: f.commit(name).get("build"), 60), f"{name} was not built")
    time.sleep(3)
    f.fact("D140", not f.ran(name), f"{f.ran(name)} started {name} {when}")


@scenario(60, canaries=2)
def migrations_come_first(f: Fleet) -> None:
    """Three migrations arrive in one push. The leader dies during the first, and the host of the fourth loses its power."""
    f.begin()
    open("runs", "w").close()
    f.pull()
    f.push(migration(f, "m0"))
    with open("schema.yaml", "w") as file:
        file.write(yaml({
            "name": "schema", "hosts": {"canary": "no"}, "run": {"command": "sh run", "once": True, "user": "root"},
            "source": {"repository": f"{f.dir}/origin", "build": "true", "output": "schema/run", "paths": ["schema"], "poll": "300ms"}}) + "\n")
    f.must("apply", "schema.yaml")
    f.must("where", f.ids["m0"], "--wait", "2m")
    f.apply(after=["schema"])

    open("gate", "w").close()
    f.push(*[migration(f, name) for name in ("m1", "m2", "m3")])
    runner_of(f, "m1")
    f.kill(leader := f.leader())
    stays_off_the_hosts(f, "m1", "while its migration was running")
    f.start(leader)
    os.unlink("gate")
    f.settles("the three commits ship after their migrations", promise="D140")

    open("gate", "w").close()
    f.push(migration(f, "m4"))
    with f.excused(host := runner_of(f, "m4")):
        f.reboot(host, 1)
    os.unlink("gate")
    asked = until(lambda: f.ask("GetService", service="schema").get("singleRun", {}).get("result") == "RESULT_UNKNOWN", 60)
    f.fact("D141", asked, "nobody was asked about a run whose host lost its power")
    stays_off_the_hosts(f, "m4", "although the outcome of its migration was unknown")
    f.must("resolve", "schema", "--done", "-m", "the column is there", "--run", f.ask("GetService", service="schema")["singleRun"]["id"])
    f.settles("the commit ships once a person has spoken", promise="D140")

    expected = [[what, f"m{i}"] for i in range(5) for what in ("start", "done")][:-1]
    f.fact("D141", [run[:2] for run in runs(f)] == expected, f"each migration should have run once, in its turn: {runs(f)}")
