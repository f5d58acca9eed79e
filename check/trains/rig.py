"""A fleet of real processes, a git repository, its engineers, and the service's clients. It only records: rules.py judges."""
import contextlib, http.client, itertools, json, os, random, shutil, signal, socket, subprocess, sys, threading, time

from harness.rig import FRONT, PORT, REGIONS, Rig, need
from harness.system import background, now, sh

NET = "10.42.0"
CLIENTS, STRANGER = [f"{NET}.{240 + i}" for i in range(6)], f"{NET}.250"
LONGEST_STALL = 12
SETTLED = "live", "reverted", "dropped", "ignored"


def until(test, limit, every=0.2):
    """Returns the first true result of test, or a false one after limit seconds. Time for which a busy machine kept this
    thread from waking is not counted, up to twice the limit."""
    end, last = now() + limit, now() + 3 * limit
    while not (result := test()) and now() < min(end, last):
        due = now() + every
        time.sleep(every)
        end += now() - due
    return result


def yaml(tree, indent=""):
    lines = []
    for key, value in tree.items():
        if value is None:
            continue
        nested = isinstance(value, dict)
        lines.append(f"{indent}{key}:" + ("\n" + yaml(value, indent + "  ") if nested else " " + json.dumps(value)))
    return "\n".join(lines)


class Fleet(Rig):
    """Hosts h1, h2, ... and canaries k1, k2, ... alternate between the regions east and west, unless regions says otherwise."""

    def __init__(self, binary, hosts=4, canaries=0, rate=4, small_disks=(), builder_flags=(), regions={}, control=False):
        super().__init__(binary)
        self.rate, self.regions, self.control = rate, regions, control
        self.stages, self.latest, self.barred, self.lock = {}, {}, set(), threading.Lock()
        self.reader, self.unread, self.read = open("record.jsonl", "rb"), b"", {}
        self.args, self.procs, self.serving, self.tokens = {}, {}, {}, {}
        self.ids, self.known, self.shown, self.hosts, self.canaries = {}, {}, {}, [], []
        self.controllers, self.stores, self.relays, self.builders = ["c1", "c2", "c3"], ["s1", "s2"], ["r1", "r2"], ["b1", "b2"]
        self.dependency = None
        # The cgroups are hidden, so that killed agents leave none behind on the machine. A bridge without an address of its own would
        # change it when a host joins.
        sh(f"mount -t tmpfs run /run; mount -t tmpfs -o ro none /sys/fs/cgroup; ip link set lo up; ip link add name br0 address 02:00:00:00:00:01 type bridge;"
           f"ip addr add {NET}.1/24 dev br0; ip link set br0 up; mkdir logs; touch mirror-is-up;"
           + "".join(f"ip addr add {ip}/24 dev br0;" for ip in CLIENTS + [STRANGER]) +
           f"git init -q --bare -b main origin; git clone -q origin work 2>/dev/null; git -C work symbolic-ref HEAD refs/heads/main")
        background(self._watch_the_machine)
        for name in small_disks:
            sh(f"mkdir -p data/{name} && mount -t tmpfs -o size=64m small data/{name}")
        for name in self.controllers:
            self._wire(name)
        sh(f"{binary} fleet create --dir keys " + " ".join(
            f"--controller {c}={REGIONS[i]}={self.ip[c]}:{PORT}" for i, c in enumerate(self.controllers)))
        self.tls = self.credentials("admin")
        for c in self.controllers:
            self.args[c] = ["controller"]
            self.start(c)
        self.leader()
        for role, names in [("store", self.stores), ("relay", self.relays), ("builder", self.builders)]:
            for name in names:
                self._enrol(role, name, *builder_flags * (role == "builder"))
        for name in [f"h{i + 1}" for i in range(hosts)] + [f"k{i + 1}" for i in range(canaries)]:
            self.join(name)
        need(until(lambda: self.ask("Describe", at=self.leader()).get("presentHostCount") == hosts + canaries, 90), "hosts are missing")
        self.dependency_up()
        background(self._watch)

    # The record

    def rule(self, name, **fields):
        """Tells rules.py of a rule that holds in this scenario."""
        self.note("rule", name=name, **fields)

    @contextlib.contextmanager
    def excused(self, *hosts):
        """Requests to these hosts may fail meanwhile."""
        began = now()
        try:
            yield
        finally:
            self.note("excuse", hosts=hosts or self.hosts, since=began)

    def _watch_the_machine(self):
        """Gives up if the machine or its disk stands still, since nothing that needs time can be judged then."""
        with open("heartbeat", "w") as file:
            while (began := now()):
                time.sleep(1)
                os.pwrite(file.fileno(), b".", 0)
                os.fsync(file.fileno())
                if now() > began + LONGEST_STALL:
                    self.note("stall", since=began)
                    print(f"the machine stood still for {now() - began:.0f} s", file=sys.stderr, flush=True)
                    os._exit(2)

    # Nodes and faults

    def _wire(self, name):
        ip = self.ip[name] = f"{NET}.{len(self.ip) + 2}"
        sh(f"ip netns add {name} && ip link add name v{name} type veth peer name eth0 netns {name} &&"
           f"ip link set v{name} master br0 up && ip -n {name} addr add {ip}/24 dev eth0 &&"
           f"ip -n {name} link set eth0 up && ip -n {name} link set lo up && mkdir -p home/{name}")

    def _enrol(self, role, name, *flags):
        self._wire(name)
        region = self.regions.get(name, REGIONS[(int(name[1:]) - 1) % 2])
        if role == "host":
            self.note("host", name=name, region=region, canary=name[0] == "k")
        if role in ("relay", "store"):
            self.tokens[role] = self.must("token", "create", "--role", role, "--name", name).split()[0]
        elif role not in self.tokens:
            any_host = ["--any-host"] * (role == "host" and not self.binary.endswith("/previous"))
            self.tokens[role] = self.must("token", "create", "--role", role, *any_host).split()[0]
        self.args[name] = ["agent" if role == "host" else role, "--name", name, "--token", self.tokens[role], "--region", region, *flags]
        if role != "builder":
            self.args[name] += ["--advertise", f"{self.ip[name]}:{PORT}"]
        self.start(name)

    def join(self, name):
        canary = name.startswith("k")
        self._enrol("host", name, "--label", "tier=web", "--label", f"canary={'yes' if canary else 'no'}")
        self.hosts.append(name)
        self.canaries += [name] * canary
        if self.serving:
            self._serve(name)

    def start(self, *names):
        for name in names:
            trust = [] if self.binary.endswith("/previous") else ["--trust-committers"]  # The previous version has no such flag.
            flags = trust if name in self.builders else ["--listen", f"{self.ip[name]}:{PORT}"]
            if trust and self.args[name][0] == "agent":
                flags.append("--trust-programs")  # The cgroups are hidden.
            self.procs[name] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{name}", self.binary, *self.args[name], *flags,
                 "--identity", f"keys/{name}", "--data", f"data/{name}"],
                stdout=open(f"logs/{name}", "a"), stderr=subprocess.STDOUT,
                env={"PATH": os.environ["PATH"], "HOME": f"{self.dir}/home/{name}", "GOMAXPROCS": "2"})

    def trouble(self, what, *names):
        """Records something outside Fleetwave that makes sound builds or programs fail."""
        self.note("fault", what=what, on=names, outside=True)

    def kill(self, *names):
        self.fault("kill", *names)
        for name in names:
            self.procs[name].kill()
            self.procs[name].wait()

    def freeze(self, name, seconds):
        self.fault("freeze", name)
        self.procs[name].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.procs[name].send_signal(signal.SIGCONT)

    def cut(self, name, seconds):
        """Drops Fleetwave's packets to and from a node. The service's clients still get through."""
        self.fault("cut", name)
        rule = f"policy drop; ip saddr 127.0.0.1 accept; tcp sport {FRONT} accept; tcp dport {FRONT} accept"
        sh(f"nsenter --net=/run/netns/{name} nft -f -", input="table ip cut {\n" + "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}\n" for hook in ["input", "output"]) + "}\n")
        time.sleep(seconds)
        sh(f"nsenter --net=/run/netns/{name} nft flush ruleset")

    def kill_program(self, host, pid):
        """Does what the kernel's OOM killer does."""
        self.trouble("kill program", host)
        self.send([pid], signal.SIGKILL)

    def power_off(self, host):
        self.kill(host)
        self.send(self.pids_on(host), signal.SIGKILL)

    def reboot(self, host, seconds):
        self.power_off(host)
        time.sleep(seconds)
        self.start(host)
        until(lambda: self.serving[host][0], 60)

    def wipe(self, name):
        self.kill(name)
        self.fault("empty disk", name)
        sh(f"rm -rf data/{name} || (sleep 1; rm -rf data/{name})")
        self.start(name)

    def dependency_up(self):
        listener = self.dependency = socket.create_server((f"{NET}.1", 9000), backlog=512)

        def accept():
            with contextlib.suppress(OSError):
                while True:
                    listener.accept()[0].close()
        background(accept)

    def dependency_down(self):
        self.trouble("the dependency is down")
        self.dependency.shutdown(socket.SHUT_RDWR)
        self.dependency.close()

    def break_hosts(self, *hosts):
        """No program can start on these hosts from now on."""
        self.trouble("broken host", *hosts)
        for host in hosts:
            open(f"record.jsonl.broken-{host}", "w").close()

    # The operator

    def ask(self, method, at=None, **body):
        """Returns the answer of any controller, or nothing. Each thread keeps its connections, and tries last those that failed."""
        kept = vars(threading.current_thread()).setdefault("connections", {})
        for c in [at] if at else sorted(self.controllers, key=lambda c: (c not in kept and random.random() < 0.98, random.random())):
            conn = kept.pop(c, None) or self.connection(c, 2)
            try:
                reply = self.reply(conn, method, body)
                answer, kept[c] = reply.read(), conn
                if reply.status in (200, 404):
                    return json.loads(answer) if reply.status == 200 else {}
            except (OSError, ValueError, http.client.HTTPException):
                conn.close()
        return {}

    def leader(self):
        return need(until(lambda: next((c for c in self.controllers if self.ask("Describe", at=c).get("isLeader")), None), 90), "no leader")

    def cli(self, *args, input=None):
        began = now()
        done = subprocess.run([self.binary, *args, "--identity", "keys/admin"], capture_output=True, text=True, input=input,
                              timeout=400, env={"PATH": os.environ["PATH"], "HOME": self.dir})
        if args[0] != "token":
            self.note("cli", args=args, since=began, code=done.returncode, text=done.stdout + done.stderr)
        return done.returncode, (done.stdout + done.stderr).strip()

    def must(self, *args, input=None):
        """Gives an order until it has been carried out, as a careful script would."""
        key = () if args[0] in ("token", "where") else ("--key", f"key-{random.getrandbits(60)}")
        for tries in range(20):
            code, text = self.cli(*args, *key, input=input)
            if code not in (1, 4, 5) or code == 4 and tries > 5:
                break
            if code == 4 and key:
                key = "--key", f"key-{random.getrandbits(60)}"
            time.sleep(1)
        need(code == 0, f"{args} gave {code}: {text}")
        return text

    def apply(self, *flags, source={}, run={}, env={}, rollout={}, **top):
        """Changes these parts of the service file, and applies it."""
        if not hasattr(self, "file"):
            self.file = {
                "name": "app", "hosts": {"tier": "web"},
                "source": {"repository": f"{self.dir}/origin", "output": "out", "poll": "300ms", "on_culprit": "revert",
                           "revert_after": None if self.binary.endswith("/previous") else "5s",
                           "build": f"test -e {self.dir}/mirror-is-up && ! grep -rqx nobuild app/changes && rm -rf out && "
                                    f"cp -r app out && cp {os.path.dirname(self.binary)}/prog out/"},
                "run": {"command": "./prog", "listen": f":{FRONT}", "user": "root", "drain": "2s",
                        "health": {"http": "/healthz", "start_timeout": "10s"},
                        "env": {"JOURNAL": f"{self.dir}/record.jsonl", "DEPENDENCY": f"{NET}.1"}},
                "rollout": {"waves": [50, 100], "bake": "2s"} | ({"canary": {"hosts": {"canary": "yes"}}} if self.canaries else {})}
        self.file.update(top)
        for section, changes in [(self.file["source"], source), (self.file["run"], run), (self.file["run"]["env"], env),
                                 (self.file["rollout"], rollout)]:
            section.update(changes)
        if self.file["source"]["build"] is None:
            self.file["source"].update(output=None)
        self.note("stages", stages=self.file.get("stages", []))
        open("app.yaml", "w").write(yaml(self.file) + "\n")
        return self.must("apply", "app.yaml", *flags)

    def begin(self, **service):
        """Applies the service, waits until its first commit is on every host, and starts the clients."""
        self.merge("base")
        self.apply(**service)
        if self.file["source"]["build"] is None:
            need(self.publish(self.ids["base"])[0] == 0, "the first build was not published")
        if self.file.get("stages", [{}])[-1].get("approval"):
            need(until(lambda: self.cli("approve", "app")[0] == 0, 90, 1), "nothing to approve")
        self.reaches("base", "live", 120)
        for host in self.hosts:
            self._serve(host)
        need(until(lambda: self.all_serve("base"), 30), self.serving)
        self.note("begun")

    def where(self, name):
        """Asks where a commit is, and records the answer."""
        began, answer = now(), self.ask("GetCommit", commit=self.ids[name], service="app")
        why = " ".join(answer.get("explanation", "").split())[:300]
        if answer:
            self.stages[name] = answer["stage"]
            self.note("where", name=name, since=began, stage=answer["stage"], why=why[:120], stages=[s["state"] for s in answer.get("stages", [])],
                      on=answer.get("liveHosts", 0) - answer.get("liveCanaryHosts", 0))
        return answer.get("stage"), why

    def reaches(self, name, stage, limit=60):
        """Waits for a stage that the scenario needs before it can go on."""
        need(until(lambda: self.where(name)[0] == stage, limit), f"{name} is not {stage}, but {self.where(name)}")

    def idle(self):
        service = self.ask("GetService", service="app")
        return service and not service.get("activeRollout")

    def frozen(self):
        return self.status().get("frozenBecause")

    def passed(self, name):
        return self.commit(name).get("canary", {}).get("result") == "RESULT_PASSED"

    def ran(self, name, hosts=None):
        """Returns the hosts that have ever started a build with that change."""
        return sorted({e["host"] for e in self.events("start") if name in e["v"].split() and e["host"] in (hosts or self.hosts)})

    @property
    def counted(self):
        return [h for h in self.hosts if h not in self.canaries]

    def commit(self, name):
        """Returns what Fleetwave last showed of a commit."""
        return self.known.get(self.ids[name], {})

    def status(self):
        """Returns the service's status or, if no controller gives it, the last one."""
        self.latest = (self.ask("Status/GetStatus", service="app").get("services") or [self.latest])[0]
        return self.latest

    def _watch(self):
        """Records what Fleetwave shows. It asks about every commit that is on its way, and about the others in turn."""
        shown = None
        for turn in itertools.count():
            settled = [name for name in list(self.ids) if self.stages.get(name) in SETTLED]
            for name in [name for name in list(self.ids) if name not in settled][-15:] + (settled * 2)[turn * 2 % max(1, len(settled)):][:2]:
                self.where(name)
            for bar in self.ask("GetService", service="app").get("barred", []):
                if bar["build"] not in self.barred:
                    self.barred.add(bar["build"])
                    self.note("bar", build=bar["build"], reason=" ".join(bar["reason"].split())[:300])
            status = self.status()
            gist = {key: status.get(key) for key in ("incident", "frozenBecause", "waitingFor", "pendingSettings")}
            if gist != shown:
                self.note("status", **(shown := gist))
            for c in self.ask("ListCommits", service="app", limit=500).get("commits", []):
                if c != self.known.get(c["id"]):
                    self.known[c["id"]] = c
                    self.note("commit", commit=c)
            for r in self.ask("ListRollouts", limit=500).get("rollouts", []):
                gist = r.get("ending"), r.get("withdrawal")
                if gist != self.shown.get(r["id"]):
                    self.shown[r["id"]] = gist
                    self.note("rollout", rollout=r)
            time.sleep(0.4)

    # The engineers

    def git(self, command, cwd="work"):
        return sh("git -c user.name=someone -c user.email=someone@example.com " + command, cwd=cwd)

    def write(self, path, text):
        os.makedirs(os.path.dirname(f"work/{path}"), exist_ok=True)
        open(f"work/{path}", "w").write(text + "\n")

    def pull(self):
        if self.ids:
            self.git("fetch -q && git reset -q --hard origin/main")

    def change(self, name, does="ok", sound=None, fixes=None):
        """Commits a change, without pushing it. fixes names a bad change that it makes harmless."""
        self.write(f"app/changes/{name}", does)
        return self.record(name, does.split()[0] in ("ok", "needs") if sound is None else sound, fixes)

    def record(self, name, sound=True, fixes=None):
        self.git("add -A")
        self.git(f"commit -q --allow-empty -m {name}")
        return self.name(name, sound, fixes)

    def name(self, name, sound=True, fixes=None):
        id = self.git("rev-parse HEAD")
        self.note("change", name=name, id=id, sound=sound, fixes=fixes, v=" ".join(os.listdir("work/app/changes")))
        self.ids[name] = id
        return name

    def push(self, *names, force=False, race=False):
        """With race, it returns False if Fleetwave has pushed first."""
        if force:
            self.note("history", log=self.log())
        try:
            self.git("push -q origin HEAD:main" + " --force" * force)
        except RuntimeError as error:
            return not need(race, error)
        self.note("pushed", names=names, force=force, branch=self.git("rev-list HEAD").split() if force else None)
        return True

    def merge(self, name, does="ok", edit=None, branch=False, **truth):
        """Lands one change on the newest commit, directly or by a merge. It starts again if Fleetwave pushes first."""
        while True:
            self.pull()
            if edit:
                edit()
            self.change(name, does, **truth)
            if branch:
                self.git("reset -q --hard HEAD~")
                self.git(f"merge -q --no-ff -m {name} {self.ids[name]}")
                self.name(name, does == "ok")
            if self.push(name, race=True):
                return name

    def fix(self, name, bad):
        """Lands a change that mends a bad one, and leaves it on the branch."""
        return self.merge(name, edit=lambda: self.write(f"app/changes/{bad}", "ok"), fixes=bad)

    def revert(self, bad):
        """Reverts a commit by hand, unless it has gone already."""
        while True:
            self.pull()
            if not os.path.exists(f"work/app/changes/{bad}"):
                return
            self.git(f"revert --no-edit -m 1 {self.ids[bad]}")
            if self.push(self.name(f"_undo-{bad}"), race=True):
                return f"_undo-{bad}"

    def publish(self, id, *flags, stamp=None, package=None):
        """Does what a team's CI does for a commit. A stamp makes its bytes differ from those of another build of it."""
        out = f"ci/{id}-{random.getrandbits(30)}"
        sh(f"mkdir -p {out} && git -C origin archive {id}:app | tar -x -C {out} && cp {os.path.dirname(self.binary)}/prog {out}/")
        for name, text in ("stamp", stamp), ("package", package):
            if text:
                open(f"{out}/{name}", "w").write(text)
        broken = any(open(f"{out}/changes/{name}").read() == "nobuild\n" for name in os.listdir(f"{out}/changes"))
        try:
            return self.cli("publish", *(["--failed", "it does not compile"] if broken else [out]), "-s", "app", "--commit", id, "--timeout", "120s", *flags)
        finally:
            shutil.rmtree(out)

    def tip(self):
        return " ".join(sorted(self.git("ls-tree --name-only main:app/changes", "origin").split()))

    def log(self):
        return [entry.strip() for entry in self.git("log -z --format='%H %an%n%B' main", "origin").split("\0") if entry.strip()]

    def finish(self):
        self.note("end", tip=self.tip(), log=self.log())

    # The service's clients

    def all_serve(self, version, hosts=None, token=None, setting=None):
        return all(self.serving.get(h, [None])[0] == version and token in (None, self.serving[h][1]) and setting in (None, self.serving[h][2])
                   for h in hosts or self.hosts)

    def settles(self, what, limit=90, hosts=None, token=None, setting=None, promise="D34"):
        """Claims that every host comes to serve the branch's tip, with nothing left to do."""
        began = now()
        served = lambda: self.all_serve(self.tip(), hosts, token, setting)
        done = until(lambda: served() and not self.status().get("queuedCommits") and self.idle() and not time.sleep(1) and served(), limit, 0.5)
        serving = sorted({str(self.serving[h])[-70:] for h in hosts or self.hosts})
        if done:
            self.saw(f"{what}: after {now() - began:.0f} s")
        return self.fact(promise, done, f"{what}: not after {limit} s; the tip is ({self.tip()[-70:]}), hosts serve {', '.join(serving)}, "
                                        f"and it waits for: {' '.join(str(self.status().get('waitingFor')).split())[:300]}")

    def _serve(self, host):
        self.serving[host] = (None, None, None)
        background(self._client, host)

    def request(self, host, path, source):
        """Returns the version, token, count and setting that a host answers with, and the error if there is one."""
        try:  # A POST, because the front repeats a GET that has failed.
            with socket.create_connection((self.ip[host], FRONT), timeout=30, source_address=(source, 0)) as s:
                s.sendall(b"POST %s HTTP/1.1\r\nHost: app\r\nConnection: close\r\nContent-Length: 0\r\n\r\n" % path.encode())
                head, _, body = b"".join(iter(lambda: s.recv(8192), b"")).decode().partition("\r\n\r\n")
        except OSError as e:
            return None, None, 0, None, type(e).__name__
        return *(body.split("|") if body.count("|") == 3 else [None, None, 0, None]), None if head.startswith("HTTP/1.1 200") else head[9:12] or "closed"

    def _client(self, host):
        while host in self.hosts:
            began = now()
            version, token, count, setting, error = self.request(host, "/q", random.choice(CLIENTS))
            self.note("request", host=host, since=began, v=version, token=token, setting=setting, n=int(count), error=error)
            self.serving[host] = (None if error else version, token, setting)
            time.sleep(random.uniform(0.5, 1.5) / self.rate)

    def events(self, kind):
        """Returns the events of one kind that have been recorded so far."""
        with self.lock:
            *lines, self.unread = (self.unread + self.reader.read()).split(b"\n")
            for e in map(json.loads, (line for line in lines if not line.startswith(b'{"k": "where"'))):
                self.read.setdefault(e["k"], []).append(e)
            return list(self.read.get(kind, []))
