"""What an operator does to a running fleet: new versions, new controllers and keys, `overrule` and `restore`. And the log's snapshots."""
import base64, contextlib, glob, json, math, os, random, re, shutil, signal, subprocess, time

import harsh, scenarios  # harsh adds `power-cuts`
from fleet import PATIENCE
from known import agents_become, watch_agents
from machines import PORT, background, now, read, sh, until
from mixed import Storm
from scenarios import BUILD, promised, scenario

ENTRIES = 4500  # A controller makes a snapshot after 4,096 entries, and keeps the last 2,048.


@contextlib.contextmanager
def unrest(storm, *groups, orders=True):
    """Meanwhile operators ship and intervene as in `mixed`, and one node of each group after another is killed, frozen or cut off."""
    def nemesis(names):
        def strike(r):
            name = r.choice(names)
            storm.strike(r, name, ["kill", "stop", "pause", "cut"])
            if name in storm.f.controllers:
                storm.f.rejoined(name)
            storm.rest(r, 4, 10)
        return strike
    storm.end = math.inf
    threads = [background(storm.repeat, task, random.Random(random.random()))
               for task in [storm.shipper, storm.intervener] * orders + [nemesis(names) for names in groups]]
    try:
        yield
    finally:
        storm.end = now()
    for thread in threads:
        thread.join()


def command(f, promise, *args, patience=PATIENCE):
    """Repeats a command until it has been carried out."""
    key = f.key() if args[0] in ("controllers", "keys") and len(args) > 1 else None
    if not until(lambda: (last := f.cli(*args, key=key))[0] == 0 or setattr(f, "last_answer", last), patience, 1):
        f.need(promise, False, f"`{' '.join(args)}` is not carried out: {f.last_answer}")


def cold_boots(f):
    """A controller keeps a record in memory, by which it tells a restart from a reboot. All machines share /run, so a power cut spares that.
    This gives each controller a runtime directory of its own, as systemd does, and has a power cut erase it."""
    environment, power_off = f.environment, f.power_off

    def erase(*names):
        power_off(*names)
        for path in [path for name in names for path in glob.glob(f"/run/{name}/*")]:
            shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)

    f.environment, f.power_off = lambda name: environment(name) | ({"RUNTIME_DIRECTORY": f"/run/{name}"} if name[0] == "c" else {}), erase
    for name in f.controllers + f.spares:
        os.mkdir(f"/run/{name}")
    f.must("P1", "ApplyService", service={"name": "filler", "run": {"command": ["true"]}})
    for name in f.controllers:
        f.kill(name, how=signal.SIGTERM), f.start(name), f.rejoined(name)


def audited(f, words):
    return any(words in record["what"] for record in f.get("ListAudit", limit=10000)["records"])


def view(f, when, calm=None):
    """Records what the leader shows. Views that have the same calm have no order between them."""
    services = f.get("ListServices")["services"]
    past = {f"rollout {r['id']}": r for r in f.get("ListRollouts", limit=1000)["rollouts"] if "ending" in r}
    past |= {f"audit record {json.dumps(r)}": True for r in f.get("ListAudit", limit=10000)["records"] if "filler" not in r["what"]}
    present = {f"host {h['node']['name']}": h["node"] for h in f.get("ListHosts", limit=1000)["hosts"]}
    past |= {key: {**node, "version": None} for key, node in present.items()}
    for name in {s["service"]["name"] for s in services} - {"filler"}:
        service = f.get("GetService", service=name)
        past |= {f"bar {name} {bar['build']}": bar for bar in service.get("barred", [])}
        past |= {f"secret {s['id']}": s for s in f.ask("ListSecrets", service=name).get("secrets", [])}
        service.get("goal", {}).pop("epoch", None), service.pop("branchReadMsAgo", None)  # These change without an order.
        present[f"service {name}"] = service
        present |= {f"commit {name} {c['seq']}": c for c in f.ask("ListCommits", service=name, limit=1000).get("commits", [])}
    f.note("view", leader=f.leader(), when=when, calm=calm, past=past, present=present)


def make_lead(f, name):
    """Has one of three controllers lead, by leaving the third behind and cutting the leader off."""
    for _ in range(6):
        if (leader := f.the_leader()) == name:
            return
        third, = set(f.controllers) - {leader, name}
        with f.outage():
            with f.cut(third):
                f.order("Freeze", at=leader, service="filler"), f.order("Thaw", at=leader, service="filler")
                (cut := contextlib.ExitStack()).enter_context(f.cut(leader))
            with cut:
                until(lambda: f.ask("Describe", at=name).get("isLeader"), 20)
        for c in f.controllers:
            f.rejoined(c)
    raise RuntimeError(f"{name} cannot be made to lead")


def each_leads(f, when, calm=None):
    """Only the leader answers, so each controller's own state shows only while it leads."""
    for name in f.controllers:
        make_lead(f, name), view(f, when, calm or when)


def fill_log(f):
    """Gives orders that change nothing of interest, until every controller that is up has made a new snapshot."""
    snapshots = lambda c: set(glob.glob(f"{f.data(c)}/raft/**/snapshots/*[0-9]", recursive=True))
    before, tag = {c: snapshots(c) for c in f.up()}, f.key()[4:]

    def fill(n):
        conn = f.connection(f.the_leader(), 8)
        for i in range(ENTRIES // 8):
            while f.post(conn, "Freeze", {"key": f"filler-{tag}{n}-{i}", "service": "filler", "reason": "filler"})[0] == "unknown":
                conn = f.connection(f.the_leader(), 8)
    for thread in [background(fill, n) for n in range(8)]:
        thread.join()
    f.order("Thaw", service="filler")
    assert until(lambda: all(snapshots(c) - old for c, old in before.items()), 60), "no snapshot was made"


def a_past(f):
    """Makes one rollout end in each way, and leaves the version "kept" stable. Returns the barred builds, and an order to repeat."""
    f.must("P1", "ApplyService", service={"name": "filler", "run": {"command": ["true"]}})
    f.must("P1", "SetSecret", service="app", name="password", value=base64.b64encode(b"swordfish").decode())
    f.run = {"secrets": {"PASSWORD": {"name": "password"}}}
    f.apply()
    f.settle("first")
    barred = [f.settle("withdrawn")]
    f.must("P5", "Rollback", service="app")
    f.apply(waves=(40, 100), bake=60)
    barred.append(f.ship("crashing", "crash"))
    f.ending(barred[-1])
    f.opened(f.ship("overtaken"))
    f.opened(rollout := f.ship("aborted"))
    f.must("P1", "Steer", rollout=rollout["id"], action="ACTION_ABORT")
    f.apply(waves=(40, 100), bake=1, deadline=12)
    with f.cut(f.hosts[0]):
        f.ending(f.ship("late"))
    f.apply()
    repeat = "ship", f.build("kept"), "-s", "app"
    code, rollout = f.cli(*repeat, key=(key := f.key()), version="kept")
    f.need("P10", code == 0, f"a sound build did not succeed: {rollout}")
    return [r["release"]["build"] for r in barred], (repeat, key, rollout["id"])


def past_holds(f, barred, repeat, when):
    for build in barred:
        f.fact("P5", not f.order("StartRollout", service="app", build=build), f"{when}, a barred build was accepted")
    args, key, rollout = repeat
    code, answer = f.cli(*args, key=key, version="kept")
    f.fact("P8", answer.get("id") == rollout, f"{when}, the repeat of an old order exits with {code}: {answer.get('error') or answer.get('id')}")


# A new version

def commands_of(binary, *words):
    """Yields every command, and every flag of each, that the help names."""
    text = subprocess.run([binary, *words, "--help"], capture_output=True, text=True).stdout
    yield " ".join(words)
    for flags in re.findall(r"^ +((?:-\w, )?--[\w-]+)", text, re.M):
        yield from (" ".join([*words, flag]) for flag in flags.split(", "))
    for heading, lines in re.findall(r"^(\S.*):\n((?:  .*\n)+)", text, re.M):
        if not heading.endswith(("Usage", "Flags", "Examples", "Aliases")):
            for word in re.findall(r"^  ([a-z][a-z-]*)  *[A-Z]", lines, re.M):
                yield from commands_of(binary, *words, word) if word not in (*words, "help") else []


def spare_from_retention(f, release):
    """Stores delete a build once ten newer ones of its service have come, and how many a storm ships is luck. A service with no other
    builds keeps it for good."""
    f.get("RegisterBuild", service="filler", build=release["build"], sizeBytes=release["sizeBytes"])


def change_version(f, upgrade_controllers):
    new, storm, r = f"{f.tools}/fleetwave", Storm(f), random.Random(random.random())
    f.installed = {name: f.binary for name in f.nodes}
    barred, repeat = a_past(f)

    def merge(version, mode="ok", stage="live"):
        commit = f.commit(version, mode)
        f.push()
        f.need("P9", until(lambda: f.where(commit)[0] == stage, 150), f"the commit {version} should be {stage}, and is {f.where(commit)}")

    def install(*names):
        f.kill(*names, how=signal.SIGTERM)
        f.installed |= dict.fromkeys(names, new)
        f.start(*names)

    def side_programs():
        return {h: [pid for pid in f.processes(h, "program") if "FLEETWAVE_SERVICE=side" in read(f"/proc/{pid}/environ")] for h in f.hosts}

    f.commit("side1"), f.push()
    f.must("P1", "ApplyService", service={
        "name": "side", "source": {"repository": f"{f.dir}/repo", "buildCommand": BUILD, "output": "out", "pollMs": 300},
        "run": {**f.get("GetService", service="app")["service"]["run"], "listen": ":8081", "secrets": {}}, "policy": {"wavesPercent": [100], "bakeMs": 1000}})
    until(lambda: f.where(f.git("rev-parse HEAD"))[0] == "live", PATIENCE)
    fill_log(f)  # So the new version reads both a snapshot of the old one, and entries after it.
    merge("side2", "crash", "failed"), merge("side3")
    f.apply(waves=(20, 100), deadline=45)
    with unrest(storm, f.hosts):
        time.sleep(15)
    storm.calm(r)
    command(f, "D74", "backup", "previous.backup")
    backed_up, stable = now(), f.serving[f.hosts[0]][0]
    spare_from_retention(f, f.get("GetService", service="app")["goal"]["stable"])
    view(f, "before the upgrade")
    programs = side_programs()

    f.apply(waves=(20, 50, 100), bake=12, deadline=240)
    f.opened(rollout := f.ship("across"))
    upgrade_controllers(install)
    view(f, "after the upgrade of the controllers")
    f.fact("D74", "ending" not in (now_is := f.get("GetRollout", rollout=rollout["id"])) or now_is["ending"]["outcome"] == "OUTCOME_SUCCEEDED",
           f"the upgrade of the controllers ended a sound rollout: {now_is.get('ending')}")
    for name in f.stores + f.relays + f.builders:
        install(name), time.sleep(1)
        f.need("D74", name[0] == "b" or until(lambda: name in f.describe().get("linked", []), PATIENCE), f"{name} does not come back")
    f.succeeds(rollout, "a rollout that ran through the upgrade of the servers", "D74")

    f.apply(waves=(20, 100), deadline=45)
    with unrest(storm, f.controllers, f.relays, f.hosts):  # New servers, and old agents.
        time.sleep(20)
    storm.calm(r)
    background(watch_agents, f)
    f.apply(waves=(20, 100), bake=8)
    f.opened(rollout := f.ship("beside-the-agents"))
    code, answer = f.cli("upgrade", f.agent("new-agent"), "--waves", "20,100", "--bake", "3s", version="new-agent")
    f.need("D74", code == 0, f"the upgrade of the agents exits with {code}: {answer.get('ending') or answer}")
    storm.agents[answer["release"]["build"]] = "new-agent"
    agents_become(f, "new-agent", "after the upgrade")
    f.succeeds(rollout, "a rollout that ran through the upgrade of the agents", "D74")
    f.fact("D74", programs == side_programs(), "the upgrade restarted a program")
    lost = set(commands_of(f.binary)) - set(commands_of(new)) - {"secret set --hold"}  # The changelog has an upgrade step for that one.
    f.fact("D74", not lost, f"the command line has lost {sorted(lost)}")
    f.binary = new

    past_holds(f, barred, repeat, "after the upgrade")
    f.must("P5", "Rollback", service="app", rollout=rollout["id"])
    merge("side4")
    f.apply(waves=(20, 100), deadline=45)
    with unrest(storm, f.controllers, f.relays, f.hosts):  # Every node is new.
        time.sleep(20)
    storm.calm(r)
    f.strike(f.hosts[0], "program"), f.reboot(f.hosts[1])
    f.due("P8", None, 30, "a crash and a reboot after the upgrade", f.hosts[:2])
    each_leads(f, "after the upgrade")
    first, second = r.sample(f.controllers, 2)
    f.kill(first), f.start(first), f.rejoined(first)
    f.kill(second), f.wipe(second), f.start(second), f.rejoined(second)
    each_leads(f, "after the old entries were replayed and copied", "after the upgrade")
    return backed_up, stable


@scenario(240, builders=1, previous=True)
def new_version(f):
    """An upgrade of all controllers at once from the previous version, with rollouts in progress. At the end that version's backup is restored."""
    def together(install):
        with f.outage():
            install(*f.controllers)
        for c in f.controllers:
            f.rejoined(c)

    backed_up, stable = change_version(f, together)
    lose_every_log(f, backed_up, "previous.backup")
    view(f, "after the previous version's backup was restored")
    f.due("D74", stable, promised(10), "after the previous version's backup was restored")
    f.apply()
    f.settle("last")


@scenario(240, builders=1, previous=True)
def new_version_one_by_one(f):
    """The same, but the operator upgrades one controller after another, as the manual says, and gives orders in between.
    The fleet may stand still meanwhile. It must lose no order that it confirms, and the controllers must agree afterwards."""
    def one_by_one(install):
        leader = f.the_leader()
        with f.outage():
            for name in sorted(f.controllers, key=leader.__eq__):
                install(name), time.sleep(4)
                for c in f.controllers:
                    f.order("Freeze", at=c, patience=1, service="filler")
        for c in f.controllers:
            f.rejoined(c)

    change_version(f, one_by_one)


@scenario(30, hosts=4)
def first_upgrade_twice(f):
    """A script that is run several times at once gives a fleet's first `upgrade`, each time with the same key."""
    f.apply()
    f.settle("first")
    path, key, answers = f.agent("agent"), f.key(), []

    def upgrade(delay):
        time.sleep(delay)
        answers.append(f.cli("upgrade", path, "--waves", "25,100", "--bake", "3s", key=key, version="agent"))
    for thread in [background(upgrade, delay) for delay in [0, 0, 0.05, 0.2, 0.5]]:
        thread.join()
    f.fact("D31", all(code == 0 for code, _ in answers), "five runs of one sound upgrade exit with " + ", ".join(
        f"{code} {answer.get('error') or answer.get('ending', {}).get('reason')!r:.90}" for code, answer in answers))
    waves = {str(answer["policy"]["wavesPercent"]) for _, answer in answers if "release" in answer}
    f.fact("D66", waves <= {"[25, 100]"}, f"the upgrade was ordered with the waves 25 and 100, and had {waves}")
    agents_become(f, "agent", "after the upgrade")


# Snapshots

@scenario(120, disks="c")
def snapshots(f):
    """Controllers start from their own snapshots after power cuts, and are sent the leader's, in the middle of rollouts."""
    cold_boots(f)
    storm, r = Storm(f), random.Random(random.random())
    barred, repeat = a_past(f)
    view(f, "before any snapshot")
    behind = r.choice([c for c in f.controllers if c != f.the_leader()])
    f.power_off(behind)
    f.apply(waves=(20, 100), deadline=45)
    with unrest(storm, f.hosts, f.relays):
        fill_log(f)
        for pause in [0.3, 0.8, 1.5]:  # It loses power while it is being sent the snapshot, or just after.
            f.start(behind), time.sleep(pause), f.power_off(behind)
        f.start(behind), f.rejoined(behind)
        make_lead(f, behind), view(f, "after it was sent a snapshot")
    storm.calm(r)

    f.apply(waves=(20, 100), bake=600, deadline=2400)  # This one is in the snapshot while it runs, and is paused.
    f.opened(rollout := f.ship("across"), "reached")
    f.must("P1", "Steer", rollout=rollout["id"], action="ACTION_PAUSE")
    fill_log(f)
    view(f, "before a power cut", "paused")
    with f.outage():
        f.power_off(*f.controllers), f.start(*f.controllers)
    for c in f.controllers:
        f.rejoined(c)
    f.power_off(behind), f.wipe(behind), f.start(behind), f.rejoined(behind)
    each_leads(f, "after starting from a snapshot", "paused")
    f.fact("P1", f.get("GetRollout", rollout=rollout["id"]).get("pausedBy"), "a pause did not outlast a snapshot")
    f.must("P5", "Rollback", service="app", rollout=rollout["id"])
    past_holds(f, barred, repeat, "after two snapshots")
    storm.calm(r)


# Reboots

@scenario(60, **scenarios.ALL["power-cuts"].size)
def cold_power_cuts(f):
    """`power-cuts`, in which controllers lose their memory too."""
    cold_boots(f), scenarios.ALL["power-cuts"].play(f)


@scenario(None, threads=620, **scenarios.ALL["mixed"].size)
def cold_mixed(f):
    """`mixed`, in which controllers lose their memory too."""
    cold_boots(f), scenarios.ALL["mixed"].play(f)


# Controllers and keys

def voters(f):
    return sorted(until(lambda: f.describe().get("voters"), PATIENCE) or [])


@scenario(130, spares=3)
def new_controllers(f):
    """Every controller is replaced while rollouts run, and leaders die. Those that were removed stay up, and their readers go on asking."""
    storm, r = Storm(f), random.Random(random.random())
    barred, repeat = a_past(f)
    view(f, "with the first controllers")
    originals = list(f.controllers)
    f.apply(waves=(20, 100), deadline=45)

    def fell_leader():
        time.sleep(r.uniform(0, 0.4))
        leader = f.the_leader()
        f.kill(leader), time.sleep(2), f.start(leader)

    with unrest(storm, f.hosts, f.relays):
        for n, new in enumerate(f.spares):
            command(f, "D60", "controllers", "add", f"{new}={f.region[new]}={f.ip[new]}:{PORT}", "--from", f"keys/{f.controllers[0]}", "--dir", f"keys/{new}")
            if n == 0:
                code, _ = f.cli("controllers", "promote", new, timeout=20)
                f.fact("D60", code != 0 and new not in voters(f), "a controller that has never run was given a vote")
                down, other = [c for c in f.controllers if c != f.the_leader()]
                f.kill(down), time.sleep(3)
                code, _ = f.cli("controllers", "remove", other, timeout=30)
                f.start(down), f.rejoined(down)
                f.need("D60", code != 0 and other in voters(f), f"a removal that leaves no majority exits with {code}, and the voters are {voters(f)}")
            f.args[new] = ["controller"]
            f.start(new), f.controllers.append(new), background(f._watch, new)
            old = leader if (leader := f.the_leader()) in originals else next(c for c in originals if c in f.controllers)
            f.may_exit.add(old)
            fault = background(fell_leader if n else list)
            command(f, "D60", "controllers", "promote", new, "--replacing", old)
            f.controllers.remove(old), fault.join()
            f.fact("D60", voters(f) == sorted(f.controllers), f"{new} has replaced {old}, and the voters are {voters(f)}")
            for c in f.controllers:
                f.rejoined(c)
            view(f, f"after {new} replaced {old}")
            time.sleep(8)
    storm.calm(r)
    for old in originals:
        fate, _ = f.call(f.the_leader(), "Freeze", {"key": f"theft-{old}", "service": "filler", "reason": "theft"}, 5, f.credentials(old))
        f.fact("P11", fate != "ok", f"the credentials of {old}, which was removed, gave an order")
    with f.outage():
        f.power_off(*originals, *f.controllers, *f.stores, *f.relays, *f.hosts[:3])
        f.start(*f.controllers, *f.stores, *f.relays, *f.hosts[:3])
    each_leads(f, "with the new controllers")
    f.kill(f.the_leader())
    past_holds(f, barred, repeat, "with the new controllers")
    f.settle("last")


def renew(f):
    """Has the command line renew the admin's certificate, as the API's users are told to."""
    command(f, "D60", "keys")
    f.tls.load_verify_locations("keys/admin/ca.pem"), f.tls.load_cert_chain("keys/admin/cert.pem", "keys/admin/key.pem")


@scenario(150)
def new_keys(f):
    """The fleet's keys are rotated and retired twice while rollouts run. A host is off throughout, and a thief has the old ones."""
    storm, r = Storm(f), random.Random(random.random())
    barred, repeat = a_past(f)
    view(f, "with the first keys")
    shutil.copytree("keys/c1", "keys/thief")
    token = f.order("CreateToken", role="ROLE_HOST", anyHost=True, ttlMs=3600000)["token"]
    away = f.hosts[-1]
    for n in range(2):
        f.apply(waves=(20, 100), deadline=45)
        with unrest(storm, f.hosts[:-1], f.relays, f.stores):
            time.sleep(3)
            if n == 0:
                f.must("P6", "ChangeNode", name=away, action="ACTION_EXCLUDE"), f.power_off(away)
            leader = f.the_leader()
            command(f, "D60", "keys", "rotate")
            time.sleep(r.uniform(0, 0.5)), f.kill(leader), time.sleep(r.uniform(1, 6)), f.start(leader)
            renew(f), f.rejoined(leader)
            command(f, "D60", "keys", "retire", patience=240)
            renew(f), time.sleep(8)
    f.start(away)
    storm.calm(r)
    f.due("P6", None, PATIENCE, "after two rotations")
    for c in f.controllers:
        fate, _ = f.call(c, "Freeze", {"key": f"theft-{c}", "service": "filler", "reason": "theft"}, 5, f.credentials("thief"))
        f.fact("P11", fate != "ok", f"{c} took an order from a controller's folder whose keys were retired")
    for args in [["freeze", "filler", "--reason", "theft", "--identity", "keys/thief"],
                 ["agent", "--enrol-only", "--name", "stranger", "--token", token, "--region", "east", "--advertise", "127.0.0.1:7400",
                  "--identity", "keys/stranger", "--data", "data/stranger"]]:
        done = subprocess.run(["timeout", "15", f.binary, *args], capture_output=True, env=f.environment("operator"))
        f.fact("P11", done.returncode != 0, f"`{args[0]}` worked with credentials from before the keys were retired")
    with f.outage():
        f.power_off(*f.nodes), f.wipe(f.hosts[0]), f.start(*f.nodes)  # That host must fetch the secret, which the first keys encrypted.
    each_leads(f, "with the third keys")
    past_holds(f, barred, repeat, "with the third keys")
    f.apply()
    f.settle("last")
    f.due("P6", "last", PATIENCE, "with the third keys")
    f.fact("D60", until(lambda: [p for p in f.processes(f.hosts[0], "program") if "PASSWORD=swordfish" in read(f"/proc/{p}/environ")], 10),
           "a program lacks a secret that was set under the first keys")


# Overrule and restore

def overrule(f, name):
    key = f.key()
    f.fact("CLI", f.cli("overrule", name, "--reason", key)[0] != 0, "`overrule` was carried out without --accept-data-loss")
    command(f, "D60", "overrule", name, "--reason", key, "--accept-data-loss")
    return key


def keep_recorded(f):
    """Sends hosts to what the controllers have on record, wherever that needs an order."""
    def none_waits():
        services = f.ask("ListServices").get("services", [])
        waiting = [s["service"]["name"] for s in services if s.get("awaitsKeep")]
        for name in waiting:
            f.order("Keep", service=name, recorded=True, thaw=True)
        return services and not waiting

    f.need("D60", until(none_waits, PATIENCE, 1), f"a service gets no goal after decisions were given up: {f.last_answer}")


def overrule_all_that_wait(f):
    """Goes on until there is a leader. `overrule-lapses` is about the need for that."""
    keys = []
    for _ in range(3):
        keys += [overrule(f, c) for c in f.up() if f.ask("Describe", at=c).get("waitingBecause")]
        if until(f.leader, 10):
            break
    assert keys, "no controller waits"
    return keys


@scenario(45, hosts=2)
def overrule_lapses(f):
    """A bare majority waits for a store. A person overrules one controller, and 10 s later the other, whose log is longer."""
    cold_boots(f)
    f.power_off("c1")
    f.apply()
    f.settle("first")
    with f.outage():
        f.power_off("c2", "c3", "s2"), f.start("c1", "c2")
        time.sleep(5)
        overrule(f, "c1"), time.sleep(10), overrule(f, "c2")
        if not f.fact("D60", until(f.leader, 20), f"both controllers were overruled, and there is no leader: {f.why_waiting()}"):
            overrule_all_that_wait(f)
    command(f, "D60", "keep", "--thaw")


@scenario(110, stores=3)
def overruled(f):
    """A bare majority waits for a store that has burnt down. It is overruled, once with nothing lost, and once with old disks."""
    barred, repeat = a_past(f)
    cold_boots(f)
    view(f, "before any overruling")
    f.apply(waves=(20, 100), bake=5, deadline=200)
    f.opened(rollout := f.ship("v3"))
    with f.outage():
        f.power_off(*f.controllers, "s3"), f.start("c1", "c2")
        time.sleep(6)
        keys = overrule_all_that_wait(f)
        until(f.leader, PATIENCE)
        f.kill(leader := f.the_leader()), f.start(leader, "c3", "s3")  # The record must outlast the first leader.
    for c in f.controllers:
        f.rejoined(c)
    for key in keys:
        f.fact("D60", until(lambda: audited(f, key), 30, 1), "an `overrule` is not in the audit record")
    command(f, "D60", "keep", "--thaw")
    f.succeeds(rollout, "a rollout through an `overrule`")

    f.apply(bake=3)  # A leader with no store and no spare controller is told to show its decisions.
    f.opened(rollout := f.ship("v4"))
    leader = f.the_leader()
    f.kill(spare := next(c for c in f.controllers if c != leader), *f.stores)
    time.sleep(5)
    key = overrule(f, f.the_leader())
    f.succeeds(rollout, "a rollout under a leader that was overruled")
    f.start(spare, *f.stores), f.rejoined(spare)
    f.fact("D60", until(lambda: audited(f, key), 30, 1), "the `overrule` of a leader is not in the audit record")
    view(f, "after two overrulings")

    f.apply()
    for c in ["c1", "c2"]:
        f.kill(c), f.snapshot(c), f.start(c), f.rejoined(c)
    copied = now()
    lost = [f.settle(f"lost{n}") for n in range(3)][-1]
    f.due("P6", "lost2", PATIENCE, "a success")
    with f.outage():
        f.power_off(*f.controllers), f.go_back("c1"), f.go_back("c2"), f.start("c1", "c2")
        time.sleep(8)
        f.note("given-up", since=copied)
        keys = overrule_all_that_wait(f)
    for key in keys:
        f.fact("D60", until(lambda: audited(f, key), 30, 1), "an `overrule` that lost decisions is not in the audit record")
    f.fact("D60", f.get("GetService", service="app").get("awaitsKeep"), "hosts were given a goal from a log that lacks their build")
    keep_recorded(f)
    f.settle("v5")
    f.due("D60", "v5", promised(10), "a new goal after decisions were lost")
    f.start("c3"), f.rejoined("c3")  # It has the decisions that were given up.
    each_leads(f, "after decisions were given up")
    past_holds(f, barred, repeat, "after decisions were given up")
    f.fact("D60", not f.ask("GetRollout", rollout=lost["id"]), "a rollout that was given up has come back")
    f.settle("v6")


def restore(f, *flags):
    key = f.key()
    f.fact("CLI", f.cli("restore", "c1", "--reason", key, *flags)[0] != 0, "`restore` was carried out without --accept-data-loss")
    command(f, "D60", "restore", "c1", "--reason", key, "--accept-data-loss", *flags)
    return key


def lose_every_log(f, backed_up, backup, between=list):
    with f.outage():
        f.power_off(*f.controllers)
        for c in f.controllers:
            f.wipe(c)
        between(), f.start(*f.controllers), time.sleep(6)
        f.note("given-up", since=backed_up)
        key = restore(f, "--backup", backup)
    f.fact("D60", until(lambda: audited(f, key), 30, 1), "a `restore` is not in the audit record")
    keep_recorded(f)


@scenario(80)
def restore_from_a_log(f):
    """Two controllers burn down in the middle of a rollout. The leader's own log has everything, so nothing may be lost."""
    cold_boots(f)
    barred, repeat = a_past(f)
    make_lead(f, "c1"), view(f, "before the fire")
    f.apply(waves=(20, 100), bake=5, deadline=200)
    f.opened(rollout := f.ship("v3"))
    with f.outage():
        f.power_off("c2", "c3"), f.snapshot("c3"), f.wipe("c2")
        f.reboot("h1"), time.sleep(5)
        key = restore(f)
    f.fact("D60", until(lambda: audited(f, key), 30, 1), "a `restore` is not in the audit record")
    f.fact("D60", voters(f) == ["c1"], f"only c1 answered the restore, and the voters are {voters(f)}")
    command(f, "D60", "keep", "--thaw")
    f.succeeds(rollout, "a rollout through a `restore`")
    f.apply()
    f.settle("v4")
    f.start("c2", "c3")  # One is empty, and one has the log from before the restore.
    for c in ["c2", "c3"]:
        command(f, "D60", "controllers", "promote", c), f.rejoined(c)
    each_leads(f, "after the restore")
    past_holds(f, barred, repeat, "after the restore")
    f.kill("c1")
    f.must("P5", "Rollback", service="app", rollout=f.settle("v5")["id"])
    f.due("P5", "v4", promised(10), "a withdrawal after a restore")


@scenario(110)
def restore_from_a_backup(f):
    """Every log is lost, twice. The backup and the identity folders are old, and hosts have obeyed many goals since."""
    cold_boots(f)
    barred, repeat = a_past(f)
    view(f, "before the backup")
    token = f.order("CreateToken", role="ROLE_ADMIN", name="leaver", ttlMs=600000)["token"]
    sh(f"{f.binary} login leaver --token {token} --identity keys/leaver", env=f.environment("operator"))
    command(f, "D60", "backup", "fleet.backup")
    backed_up = now()
    sh("mkdir safe && cp -a keys/c? safe")

    def old_identities():
        sh("rm -r keys/c? && cp -a safe/* keys")

    f.must("P11", "ChangeNode", name="leaver", action="ACTION_REVOKE")
    for fire in ["a", "b"]:
        lost = [f.settle(f"lost-{fire}{n}") for n in range(3)][-1]
        f.due("P6", f"lost-{fire}2", PATIENCE, "a success")
        with f.cut("h1"):  # It hears of the restore late.
            lose_every_log(f, backed_up, "fleet.backup", old_identities)
            f.due("D60", "kept", promised(10), "hosts go back to the build that the backup names", f.hosts[1:])
            f.kill("r1", "s1"), f.start("r1", "s1")
        f.due("D60", "kept", promised(10), "a host that was cut off during the restore")
        view(f, "after the restore")
        fate, _ = f.call(f.the_leader(), "Freeze", {"key": f"theft-{fire}", "service": "filler", "reason": "theft"}, 5, f.credentials("leaver"))
        f.fact("P11", fate != "ok", "a key that was revoked after the backup gave an order after the restore")
        past_holds(f, barred, repeat, "after the restore")
    again = until(lambda: f.order("StartRollout", service="app", build=lost["release"]["build"]), PATIENCE, 2)
    f.need("D60", again, f"a build that was shipped after the backup cannot be shipped again: {f.last_answer}")
    f.succeeds(again, "a build that was shipped after the backup", "D60")
    f.reboot("h2"), f.kill(f.the_leader())
    f.settle("last")


@scenario(80, hosts=4)
def clock_at_reboot(f):
    """With one controller dead, one of the other two reboots in a rollout, and by then both clocks are an hour out."""
    cold_boots(f)
    f.apply()
    f.settle("v1")
    f.apply(bake=10, deadline=600)
    f.kill("c1")
    for n, (hours, leads) in enumerate([(1, True), (1, False), (-1, True)], 2):
        for name in f.ip:
            f.set_clock(name, 0)
        f.opened(rollout := f.ship(f"v{n}"), "reached")
        time.sleep(3)  # The follower asks for the leader's clock once a second.
        rebooted = next(c for c in ["c2", "c3"] if (c == f.the_leader()) == leads)
        scenarios.bare_restart(f, "c1", [rebooted], lambda: [f.power_off(rebooted)] + [f.set_clock(c, hours) for c in f.controllers])
        f.ending(rollout)  # check.py objects to a deadline that comes early
