"""Other ways to run a program: with an inherited socket, in a container, with data, and beside a hostile neighbour."""
import base64, glob, json, os, random, re, select, shutil, stat, sys, time

from fleet import PATIENCE
from machines import FRONT, PORT, read, sh, until
from mixed import Storm
from operations import unrest
from scenarios import BUILD, promised, scenario

SPY = os.path.join(os.path.dirname(os.path.abspath(__file__)), "spy.py")


def open_up(f):
    """Shows the scenario's folder at /run/open, where programs that are not root can reach it whatever the folders above it allow."""
    sh("chmod 666 record.jsonl && mkdir -m 777 targets && mkdir /run/open && mount --rbind . /run/open")
    return {"JOURNAL": "/run/open/record.jsonl", "HOMES": "/run/open/home"}


def rough_day(f, storm):
    """Ships and rolls back through faults of every kind of node. Then programs and their hosts die."""
    r = random.Random(random.random())
    f.apply()
    f.settle("first")
    for waves in [(20, 100), (100,)]:
        f.apply(waves=waves, bake=2, deadline=45)
        with unrest(storm, f.controllers, f.relays, f.hosts[0::2], f.hosts[1::2]):
            time.sleep(35)
        storm.calm(r)
    stable = f.settle("stable")
    withdrawn = f.settle("withdrawn")
    f.damage("h1", stable["release"]["build"]), f.power_off("h2")
    f.must("P5", "Rollback", service="app", rollout=withdrawn["id"])
    f.start("h2"), f.strike("h3", "program")
    with f.excused("h4"):
        f.strike("h4", "supervisor")
        f.due("P5", "stable", promised(10), "a withdrawal, while programs and hosts die")
    with f.cut("h5"):
        f.reboot("h5")
        f.due("P8", "stable", 30, "a host reboots cut off", ["h5"])
    f.fact("P5", until(lambda: all(len(f.processes(h, "program")) == 1 for h in f.hosts), 30),
           f"programs were left behind: { {h: len(f.processes(h, 'program')) for h in f.hosts} }")


@scenario(130, rate=15)
def inherit(f):
    """The program gets the socket itself, so that no proxy hides a gap in a switch."""
    f.run = {"front": "FRONT_INHERIT", "health": {}}
    rough_day(f, Storm(f))


@scenario(150)
def containers(f):
    """Every build is an image, and its user is not the host's root. It needs runc."""
    assert shutil.which("runc"), "runc is not installed"
    f.run = {"runtime": "RUNTIME_CONTAINER", "user": "", "command": [], "env": {**open_up(f), "CONTAINED": "yes"},
             "mounts": ["/run/open/record.jsonl:rw", "/run/open/home"]}
    libraries = re.findall(r"/\S+", sh(f"ldd {f.tools}/prog"))
    sh(f"tar -C / -chf images/system.tar {' '.join(path[1:] for path in libraries)}")
    plain_cli, plain_damage = f.cli, f.damage

    def image(folder):
        if not os.path.exists(path := f"{folder}.tar"):
            os.makedirs(work := f"{folder}.{random.getrandbits(40)}")
            sh(f"cp images/system.tar {work} && tar -C {folder} --owner=0 --group=0 --mtime=@0 --transform 's,^,srv/,' -cf {work}/app.tar conf payload prog")
            layers = ["system.tar", "app.tar"]
            for name, content in [("manifest.json", [{"Config": "config.json", "Layers": layers}]), ("config.json", {
                    "os": "linux", "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[os.uname().machine],
                    "config": {"Entrypoint": ["/srv/prog"], "WorkingDir": "/srv", "User": "1000"},
                    "rootfs": {"type": "layers", "diff_ids": ["sha256:" + sh(f"sha256sum <{work}/{layer}").split()[0] for layer in layers]}})]:
                with open(f"{work}/{name}", "w") as file:
                    json.dump(content, file)
            sh(f"tar -C {work} -cf {work}.tar manifest.json config.json {' '.join(layers)} && mv {work}.tar {path} && rm -r {work}")
        return path

    def cli(*args, **how):
        if args[0] == "ship" and args[1] != "--build":
            args = "ship", "--image", *[image(word) if word.startswith("images/") else word for word in args[1:]]
        return plain_cli(*args, **how)

    def damage(name, build):
        for path in glob.glob(f"{f.data(name)}/builds/{build}/tree/**/payload", recursive=True):
            sh(f"printf damage | dd of={path} bs=1 seek=777 conv=notrunc")
        return plain_damage(name, build)

    f.cli, f.damage = cli, damage
    rough_day(f, Storm(f))


@scenario(120, hosts=4, disks="h")
def data(f):
    """Everything that might make a host tidy a service's data away. check.py compares what each program finds with what was confirmed."""
    storm, r = Storm(f), random.Random(random.random())
    settings = {"data": "db", "replace": "REPLACE_STOP_FIRST", "env": open_up(f)}

    def run_with(version, **changes):
        f.run = settings | changes
        f.apply()
        f.settle(version)
        f.due("P6", version, PATIENCE, "a success"), time.sleep(1)

    for host in f.hosts:  # Its data folder is the whole of the disk that can lose power.
        f.args[host] += ["--volumes", f"{f.dir}/data/{host}/kept"]
    f.reboot(*f.hosts)  # Each has mounts of its own, which it gets when it boots.
    f.note("stop-first")
    run_with("first")
    f.apply(waves=(30, 100), deadline=45)
    with unrest(storm, f.controllers, f.hosts):
        time.sleep(25)
    storm.calm(r)
    f.reboot(*f.hosts[:2]), f.strike("h3", "program")
    run_with("its-own-user", user="")
    for folder in ["other", ""]:
        moved = f.get("GetService", service="app")["service"]
        moved["run"]["data"] = folder
        f.fact("D73", not f.order("ApplyService", service=moved), f"a file that makes run.data {folder!r} was accepted")
    run_with("the-first-folder")
    code, answer = f.cli("upgrade", f.agent("agent"), "--waves", "100", "--bake", "2s", version="agent")
    f.fact("D66", code == 0, f"an upgrade exits with {code}: {answer}")
    with f.excused("h1"):
        room = os.statvfs(f.data("h1"))
        f.fault("fill the disk", "h1"), sh(f"fallocate -l {room.f_bavail * room.f_frsize - 2_000_000} {f.data('h1')}/filler")
        f.apply(deadline=12)
        f.ending(f.ship("too-large", megabytes=8))
        os.remove(f"{f.data('h1')}/filler")
        agents = [os.pidfd_open(pid) for pid in f.processes("h2", "node")]
        f.kill("h2")
        for agent in agents:  # A dying process loses its command line before its locks.
            select.select([agent], [], [], 10), os.close(agent)
        with f.excused("h2"):
            sh(f"nsenter --net=/run/netns/h2 --mount=/proc/{f.holders['h2'].pid}/ns/mnt {f.binary} drain --data {f.dir}/data/h2", env=f.environment("h2"))
            f.start("h2")
            run_with("after-a-drain")
    with f.excused(*f.hosts):
        service = f.get("GetService", service="app")["service"]
        f.must("D73", "ApplyService", service=service | {"hosts": {"labels": {"tier": {"anyOf": ["none"]}}}})
        f.need("D73", until(lambda: not any(f.processes(h, "program") for h in f.hosts), PATIENCE), "hosts that have left a service still run it")
        f.reboot("h1"), time.sleep(8)
        f.must("D73", "ApplyService", service=service)
        f.due("P6", "after-a-drain", PATIENCE, "hosts that have joined the service again")
        time.sleep(1)
    with f.excused(*f.hosts):
        note = f.note  # The API does not list a deleted service's rollouts. They must be back once it has been created again.
        f.note = lambda kind, **fields: kind == "read" or note(kind, **fields)
        f.must("D73", "DeleteService", service="app")
        f.need("D73", until(lambda: not any(f.processes(h, "program") for h in f.hosts), PATIENCE), "a service that was deleted still runs")
        f.reboot("h1"), time.sleep(8)
        run_with("created-again")
        f.note = note


def files_under(*folders):
    return [f"{top}/{name}" for folder in folders for top, _, names in os.walk(folder) for name in names]


@scenario(70, hosts=2, builders=1)
def neighbours(f):
    """A hostile service tries all that it can find of another's and of Fleetwave's, as a program and as a build. Root tries the same, to
    show that the targets are there."""
    f.run = {"user": "", "data": "db", "replace": "REPLACE_STOP_FIRST", "env": open_up(f), "secrets": {"KEY": {"name": "key", "asFile": True}}}
    f.kill("b1")
    f.args["b1"] += ["--build-user", "nobody"]
    f.start("b1")
    f.must("D71", "SetSecret", service="app", name="key", value=base64.b64encode(b"swordfish").decode())
    f.commit("v1"), f.push()
    f.apply(build=BUILD + " && echo private >$HOME/cache")
    f.need("P9", until(lambda: f.where(f.git("rev-parse HEAD"))[0] == "live", 120), f"the first commit is not live: {f.waiting_for()}")
    f.load()

    def private(*folders):
        """Returns the ways to misuse each file and folder. The spy's own, and certificates, are no secret."""
        paths = [path for path in files_under(*folders) if "spy" not in path and not os.path.islink(path)]
        wanted = lambda path: path.endswith(("key.pem", "payload", "ledger", "cache", ".log", "lock")) or b"swordfish" in read(path).encode()
        return [("dial", path) for path in paths if stat.S_ISSOCK(os.stat(path).st_mode)] + [
            way for path in paths if os.path.isfile(path) and wanted(path) for way in [("read", path), ("write", path), ("replace", os.path.dirname(path))]]

    def attack(name, targets, by_the_spy):
        with open(path := f"targets/{name}.new", "w") as file:
            json.dump(sorted(set(targets)), file)
        sh(f"nsenter --net=/run/netns/{name} {sys.executable} {SPY} root {path}")
        os.rename(path, f"targets/{name}")
        assert until(by_the_spy, PATIENCE), f"the spy on {name} did not run"

    os.mkdir("spy"), shutil.copy(SPY, "spy")
    sh("git init -q -b main && git add -A && git -c user.name=t -c user.email=t@example.com commit -q -m spy", cwd="spy")
    folder = lambda *parts: "/run/open/" + "/".join(parts)
    spy = {"name": "spy", "run": {"command": ["./spy.py"]}, "policy": {"wavesPercent": [100], "bakeMs": 500}, "source": {
        "repository": f"{f.dir}/spy", "output": "out", "pollMs": 300,
        "buildCommand": f"mkdir out && cp spy.py out && ./spy.py 'a build' {folder('targets/b1')} && rm {folder('targets/b1')}"}}
    attack("b1", private(folder("keys"), folder("data/b1")), lambda: f.order("ApplyService", service=spy) and until(lambda: not os.path.exists("targets/b1"), PATIENCE))

    def look_around(when):
        for host in f.hosts:
            program = until(lambda: f.processes(host, "program"), PATIENCE)[0]
            environment = dict(line.partition("=")[::2] for line in read(f"/proc/{program}/environ").split("\0"))
            others = [program, f.procs[host].pid, *f.processes(host, "supervisor")]
            attack(host, private(folder("keys", host), folder("data", host), "/dev/shm", *glob.glob("/run/fleetwave*")) + [
                ("read", environment["KEY"]), ("connect to", environment["PORT"]), ("bind", environment["PORT"]), ("bind", str(FRONT)),
                ("read", f"/proc/{program}/cwd/payload"), *[way for pid in others for way in [("read", f"/proc/{pid}/environ"), ("signal", str(pid))]]],
                lambda: not os.path.exists(f"targets/{host}"))

    look_around("at first")
    f.commit("v2"), f.push()
    f.kill("h1"), f.start("h1"), f.reboot("h2")
    f.due("P9", "v2", PATIENCE, "a commit beside a hostile service")
    look_around("after a restart")
    with f.excused("h1"):  # Ports stay claimed while their owners are down.
        f.kill("h1")
        f.send([pid for pid in f.processes("h1") if "FLEETWAVE_SERVICE=spy" not in read(f"/proc/{pid}/environ") and "spy" not in read(f"/proc/{pid}/cmdline")], 9)
        attack("h1", [("bind", str(FRONT)), ("bind", str(PORT))], lambda: not os.path.exists("targets/h1"))
        f.start("h1")
        f.due("P8", "v2", 30, "after an agent and a supervisor were killed", ["h1"])
    tries = [e for e in map(json.loads, read("record.jsonl").splitlines()) if e["k"] == "reach"]
    reached = {e["what"].split()[0] for e in tries if e["root"] and e["reached"]}
    assert reached >= {"read", "write", "replace", "dial", "connect", "bind", "signal"}, f"even root could only {reached}"
    f.saw(f"the spy made {sum(not e['root'] for e in tries)} tries, of which root got through with {sum(e['root'] and e['reached'] for e in tries)}")
