"""A fleet of real processes, with its operators and its clients. It only records: rules.py judges."""
import contextlib, glob, http.client, itertools, json, os, random, re, shutil, socket, subprocess, time, zlib

from fleet.machines import Machines
from harness.rig import FRONT, PORT, REGIONS
from harness.system import background, link, now, read, sh, until

AGENT = "fleetwave-agent"
PATIENCE = 90  # for what takes a sound fleet 5 s


class Stop(Exception):
    """A scenario cannot go on, because of a violation that it has recorded."""


def as_api(value):
    """Turns the command line's JSON into the API's, which has camelCase and no zero values."""
    if isinstance(value, list):
        return [as_api(item) for item in value]
    if not isinstance(value, dict):
        return value
    return {re.sub("_([a-z])", lambda m: m[1].upper(), key): as_api(item) for key, item in value.items()
            if item not in (0, "", "0", [], None) and not str(item).endswith("_UNSPECIFIED")}


class Fleet(Machines):
    def __init__(self, binary, tools, controllers=3, stores=2, relays=2, hosts=6, builders=0, regions=2, in_memory=0,
                 rate=6, wired="", disks="", hangs="", mtu=9000, cores=2, spares=0, previous=False):
        """spares are machines for further controllers. With previous, the fleet is made by the previous version."""
        named = lambda prefix, n: [f"{prefix}{i + 1}" for i in range(n)]
        self.controllers, self.stores, self.relays = named("c", controllers), named("s", stores), named("r", relays)
        self.hosts, self.builders = named("h", hosts), named("b", builders)
        self.spares, binary = named("c", controllers + spares)[controllers:], f"{tools}/previous" if previous else binary
        super().__init__(binary, tools, self.controllers + self.spares + self.stores + self.relays + self.builders + self.hosts,
                         wired, disks, hangs, mtu, cores)
        self.region = {name: REGIONS[(int(name[1:]) - 1) % (regions if name[0] == "h" else 3)] for name in self.nodes}
        self.last_answer, self.run, self.made_by_previous = None, {}, previous
        self.rate, self.keys, self.serving, self.seen, self.sizes, self.agents = rate, itertools.count(1), {}, {}, {}, {}
        self.note("fleet", hosts=self.hosts, regions=self.region, wall=time.time() - now(), previous=previous)

        sh(f"{binary} fleet create --dir keys " + " ".join(f"--controller {c}={self.region[c]}={self.ip[c]}:{PORT}" for c in self.controllers))
        self.tls = self.credentials("admin")
        for c in self.controllers:
            self.args[c] = ["controller"]
            self.start(c)
        assert until(self.leader, 120), "no leader"
        for role, names in [("store", self.stores), ("relay", self.relays), ("builder", self.builders), ("host", self.hosts)]:
            for i, name in enumerate(names):
                if i == 0 or role in ("store", "relay"):
                    limits = {"host": {"anyHost": True, "maxHosts": hosts}, "builder": {}}.get(role, {"name": name})
                    token = self.order("CreateToken", patience=PATIENCE, role="ROLE_" + role.upper(), ttlMs=3600000, **limits)["token"]
                self.args[name] = ["agent" if role == "host" else role, "--name", name, "--token", token, "--region", self.region[name]]
                self.args[name] += ["--advertise", f"{self.ip[name]}:{PORT}"] * (role != "builder")
                self.args[name] += ["--build-memory", "300MB"] * (role == "host" and i < in_memory)
                self.start(name)
            if role in ("store", "relay"):
                assert until(lambda: set(names) <= set(self.describe().get("linked", [])), 120), f"a {role} is missing"
        assert until(lambda: self.describe().get("presentHostCount") == hosts, 180, 0.3), "hosts are missing"
        for c in self.controllers:
            background(self._watch, c)

    def in_region(self, region):
        return [name for name in self.nodes if self.region[name] == region]

    # Claims

    def need(self, promise, holds, what):
        """Records a claim without which the scenario cannot go on."""
        if not self.fact(promise, holds, what):
            raise Stop
        return holds

    def due(self, promise, version, within, what, hosts=None):
        """Records that these hosts' clients must be answered in time, by this version or by any if it is None, and waits to see."""
        hosts = hosts or self.hosts
        self.note("due", promise=promise, v=version, within=within, what=what, hosts=hosts)
        began, waiting = now(), set(hosts)

        def served():
            waiting.difference_update([h for h in waiting if (last := self.serving[h])[0] and version in (None, last[0]) and last[1] > began])
            return not waiting
        return until(served, within + 1, 0.05)

    def excused(self, *hosts):
        """Requests to these hosts may fail meanwhile."""
        return self.span("excuse", hosts=hosts)

    @contextlib.contextmanager
    def outage(self):
        """Time without a majority, which no deadline counts."""
        with self.span("outage"):
            yield
            back = until(lambda: self.ask("ListServices"), PATIENCE)
        self.need("P10", back, f"the controllers are up again, and answer nothing: {self.why_waiting()}")

    def finish(self):
        """Reads what became of everything, if a majority is up."""
        began = now()
        if rollouts := until(lambda: self.ask("ListRollouts", limit=1000), 10):
            for r in rollouts.get("rollouts", []):
                self._saw(r, "the last read")
            audit = until(lambda: self.ask("ListAudit", limit=10000), 10)
            self.note("last", since=began, audit=audit and [record["what"] for record in audit["records"]])

    # The API

    def post(self, conn, method, body):
        """Returns the fate (ok, refused or unknown) and the answer."""
        try:
            reply = self.reply(conn, method, body)
            return "ok" if reply.status == 200 else reply.getheader("Fleetwave-Fate", "unknown"), json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            conn.close()
            return "unknown", {"code": "unavailable", "message": repr(error)}

    def call(self, at, method, body, timeout, tls=None):
        with contextlib.closing(self.connection(at, timeout, tls)) as conn:
            return self.post(conn, method, body)

    def up(self):
        return [c for c in self.controllers if c in self.wanted]

    def ask(self, method, at=None, **body):
        for c in [at] if at else random.sample(up := self.up(), len(up)):
            fate, answer = self.call(c, method, body, 2.5)
            if fate == "ok":
                return answer
        return {}

    def get(self, method, **body):
        """Asks until there is an answer."""
        answer = until(lambda: self.ask(method, **body), PATIENCE)
        return answer or self.need("P1", False, f"no controller answers {method}: {self.why_waiting()}")

    def leader(self):
        leaders = [(int(d["term"]), c) for c in self.up() if (d := self.ask("Describe", at=c)).get("isLeader")]
        return max(leaders)[1] if leaders else None

    def the_leader(self):
        return self.need("P1", until(self.leader, PATIENCE), "a majority is up, and there is no leader")

    def describe(self):
        return self.ask("Describe", at=self.leader())

    def why_waiting(self):
        return {c: d.get("waitingBecause") or d.get("unsecuredBecause") for c in self.up() for d in [self.ask("Describe", at=c)]}

    def rejoined(self, controller):
        """Waits until a controller that was restarted takes part again."""
        def voting():
            d = self.ask("Describe", at=controller)
            return d.get("leader") and not d.get("waitingBecause") and self.ask("ListServices", at=controller)
        if not until(voting, PATIENCE, 0.2):
            self.need("P10", False, f"{controller} does not come back: {self.why_waiting()}")

    def key(self):
        return f"key-{next(self.keys)}-"

    def order(self, method, patience=45, at=None, key=None, **body):
        """Gives an order, and repeats it under the same key. Returns the answer, or None. The key is its reason too."""
        body["key"], began = key or self.key(), now()
        if method in ("Rollback", "Steer", "ChangeNode", "Freeze", "LiftBar", "DeleteService"):
            body["reason"] = body["key"]
        for turn in itertools.count(random.randrange(15)):  # each controller in turn
            sent, up = now(), self.up() or self.controllers
            fate, answer = self.call(asked := at or up[turn % len(up)], method, body, 8)
            if method != "CreateToken":
                self.note("order", at=asked, method=method, body=body, key=body["key"], since=sent, fate=fate, answer=answer,
                          reasoned="reason" in body, rollout=answer.get("id") if fate == "ok" and "release" in answer else None)
            if fate == "ok" or answer.get("code") != "unavailable" and fate == "refused" or now() > began + patience:
                break
            time.sleep(0.2)
        self.last_answer = answer
        if fate == "ok" and "release" in answer:
            self._saw(answer, "an order")
        return answer or {"done": True} if fate == "ok" else None

    def must(self, promise, method, **body):
        answer = self.order(method, patience=PATIENCE, **body)
        return self.need(promise, answer, f"a sound fleet does not take the order {method}: {self.last_answer}")

    def _saw(self, rollout, at):
        share = {} if at == "the command line" else {"all_count": rollout.get("ending", {}).get("allCount")}
        if self.made_by_previous:  # Its command line cannot show these fields of a stamp and of an ending.
            rollout = json.loads(json.dumps(rollout), object_hook=lambda fields: {k: v for k, v in fields.items() if k not in ("clockRun", "allCount")})
        gist = rollout.get("ending"), rollout.get("withdrawal"), rollout.get("waves"), share
        if self.seen.get((at, rollout["id"])) != gist:
            self.seen[at, rollout["id"]] = gist
            rollout = {**rollout, **{k: {**rollout[k], "run": None} for k in ["release", "previous"] if k in rollout}}
            self.note("rollout", at=at, rollout=rollout, **share)

    def _watch(self, controller):
        conn = self.connection(controller, 3)
        while True:
            began = now()
            fate, answer = self.post(conn, "ListRollouts", {"limit": 1000})
            if fate == "ok":
                rollouts = answer.get("rollouts", [])
                for r in rollouts:
                    self._saw(r, controller)
                self.note("read", at=controller, since=began, **{
                    what: [r["id"] for r in rollouts if key in r] for what, key in [("accepted", "id"), ("ended", "ending"), ("withdrawn", "withdrawal")]})
            time.sleep(0.3)

    # The command line

    def cli(self, *args, key=None, version=None, timeout=240, how=9):
        """Returns the exit code and the JSON answer. After the timeout the command gets a signal, and its code is negative."""
        reasoned = args[0] in ("rollback", "abort", "pause", "resume", "promote", "freeze", "unbar") or args[1:2] in [("hand-over",), ("exclude",), ("include",)]
        key = key or (self.key() if reasoned or args[0] in ("ship", "upgrade") and "--key" not in args else None)
        line, began = [*args, *["--key", key] * bool(key), *["--reason", key] * reasoned], now()
        self.note("sent", key=key, v=version, since=began, reasoned=reasoned, args=args, fate="unknown", rollout=None)
        process = subprocess.Popen([self.binary, *line, "--json", "--identity", "keys/admin"], text=True,
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=self.environment("operator"))
        try:
            out, errors = process.communicate(timeout=timeout)
        except subprocess.TimeoutExpired:
            process.send_signal(how)
            out, errors = process.communicate()
        answer, code = {}, process.returncode
        with contextlib.suppress(ValueError, IndexError):
            answer = as_api(json.loads(out.splitlines()[-1]))
        if is_rollout := "release" in answer:
            self._saw(answer, "the command line")
        self.note("command", args=args, key=key, v=version, since=began, code=code, reasoned=reasoned, text=answer.get("error") or errors[-300:],
                  fate="ok" if code in (0, 3) else "refused" if code in (1, 2, 4) else "unknown",
                  rollout=answer["id"] if is_rollout else None, outcome=answer.get("ending", {}).get("outcome") if is_rollout else None)
        return code, answer

    def apply(self, waves=(100,), bake=1, deadline=150, command="./prog", build=None, retry=False, **policy):
        service = {
            "name": "app",
            "run": {"command": [command], "listen": f":{FRONT}", "user": "root",
                    "env": {"JOURNAL": f"{self.dir}/record.jsonl", "HOMES": f"{self.dir}/home"},
                    "drainMs": 10000, "health": {"httpPath": "/healthz", "timeoutMs": 10000}, **self.run},
            "policy": {"wavesPercent": list(waves), "bakeMs": int(bake * 1000), "deadlineMs": deadline * 1000, **policy}}
        if build:
            service["source"] = {"repository": f"{self.dir}/repo", "buildCommand": build, "output": "out", "pollMs": 300}
        service["startFirstStated"] = True  # Programs only append to the record, which containers have as a writable mount.
        self.must("P1", "ApplyService", service=service, retry=retry)

    def padding(self, version):
        """Gives each version a size of its own, by which the checker knows its rollouts even if no host starts it."""
        return self.sizes.setdefault(version, 200 * len(self.sizes))

    def write(self, folder, version, mode="ok", ms=0, megabytes=0, by="ship"):
        """Writes a build. Small ones have most of their bytes in common, so that they travel as deltas."""
        os.makedirs(folder, exist_ok=True)
        with self.lock:
            own = 20_000 + self.padding(version) + megabytes * 1_000_000
        payload = random.Random(0).randbytes(200_000) + random.Random(version).randbytes(own)
        shutil.copy(f"{self.tools}/prog", folder)
        for name, data in [("payload", payload), ("conf", f"{version} {mode} {ms} {zlib.adler32(payload)}\n".encode())]:
            with open(f"{folder}/{name}", "wb") as file:
                file.write(data)
        self.note("version", v=version, mode=mode, by=by, size=len(payload) + os.path.getsize(f"{folder}/prog"))
        return folder

    def build(self, version, mode="ok", ms=0, megabytes=0):
        return self.write(f"images/builds/{version}", version, mode, ms, megabytes)

    def ship(self, version, mode="ok", ms=0, megabytes=0):
        """Returns the rollout once the stores have its build, or None."""
        folder, key = self.build(version, mode, ms, megabytes), self.key()
        for _ in range(8):
            code, answer = self.cli("ship", folder, "-s", "app", "--detach", key=key, version=version)
            if code in (0, 3):
                return answer
            time.sleep(1)
        self.last_answer = answer

    def rollout(self, rollout):
        return self.ask("GetRollout", rollout=rollout["id"])

    def opened(self, rollout, key="opened"):
        """Waits until the first wave has opened, or with "reached" until its bake has begun."""
        self.need("P1", rollout, f"a sound fleet takes no ship: {self.last_answer}")
        return until(lambda: key in ((r := self.rollout(rollout)).get("waves") or [{}])[0] or "ending" in r, PATIENCE, 0.05)

    def ending(self, rollout, limit=170):
        self.need("P1", rollout, f"a sound fleet takes no ship: {self.last_answer}")
        ended = until(lambda: (r := self.rollout(rollout)).get("ending") and r, limit, 0.2)
        if ended:
            self._saw(ended, "a read")
        return ended["ending"] if ended else {}

    def succeeds(self, rollout, what, promise="P10"):
        ending = self.ending(rollout)
        return self.fact(promise, ending.get("outcome") == "OUTCOME_SUCCEEDED", f"{what} did not succeed: {ending.get('reason')}")

    def settle(self, version, **how):
        """Ships a sound version to every host, and starts the clients if this is the first."""
        rollout = self.ship(version, **how)
        if not self.succeeds(rollout, f"the sound {version}, with every host up,"):
            raise Stop
        self.load()
        return rollout

    def status(self):
        return (self.ask("Status/GetStatus", service="app").get("services") or [{}])[0]

    def waiting_for(self):
        return self.status().get("waitingFor", "")

    def report_of(self, host, service="app"):
        listed = self.ask("ListHosts", service=service, limit=1000).get("hosts", [])
        return next(({"present": h.get("present", False), **{k: h["services"][0].get(k) for k in ["healthy", "trouble", "servingBuild"]}}
                     for h in listed if h["node"]["name"] == host), {})

    def damage(self, name, build, at=777):
        """Changes some bytes in a node's copies of a build, whole or as deltas. Returns whether it had one."""
        paths = [path for kind in ["tree/payload", "pieces", "link"] for path in glob.glob(f"{self.data(name)}/builds/{build}/{kind}")]
        for path in paths:
            with contextlib.suppress(OSError), open(path, "r+b") as file:
                file.seek(at % max(1, os.path.getsize(path) - 6)), file.write(b"damage"), file.flush(), os.fsync(file.fileno())
        self.fault("damage", name)
        return bool(paths)

    # Agents to upgrade to

    def agent(self, version, mode="ok"):
        """Writes a binary that differs from the installed one by a label at its end. One that is to crash has no entry point."""
        path = f"images/{version}"
        shutil.copy(f"{self.tools}/stripped", path)
        with self.lock, open(path, "r+b") as file:
            if mode == "crash":
                file.seek(24), file.write(bytes(8))
            file.seek(0, 2), file.write(version.encode().ljust(self.padding(version) + 32))
            self.agents[file.tell()] = version
            self.note("version", v=version, mode=mode, by="upgrade", size=file.tell())
        return path

    def agent_of(self, host):
        """Returns the version of the agent that runs on a host: "installed", or what was given to agent."""
        pid = self.procs[host].pid
        for child in "".join(map(read, glob.glob(f"/proc/{pid}/task/*/children"))).split():
            with contextlib.suppress(OSError):
                if "--identity" in read(f"/proc/{child}/cmdline") and (version := self.agents.get(os.stat(f"/proc/{child}/exe").st_size)):
                    return version
        return "installed" if link(f"/proc/{pid}/exe") else None

    # The engineers

    def git(self, command):
        return sh("git -c user.name=t -c user.email=t@example.com " + command, cwd="repo")

    def commit(self, version, mode="ok", ms=0):
        """Commits to the working branch. Nothing is merged until push."""
        if not os.path.exists("repo"):
            sh("git init -q -b work repo")
        self.write("repo/src", version, mode, ms, by="commit")
        self.git("add -A")
        self.git(f"commit -q --allow-empty -m {version}")
        return self.git("rev-parse HEAD")

    def push(self):
        self.git("branch -f main HEAD")

    def where(self, commit):
        answer = self.ask("GetCommit", commit=commit)
        return answer.get("stage"), answer.get("explanation", "").replace("\n", " ")[:200]

    # The service's clients

    def load(self):
        if not self.serving:
            for host in self.hosts:
                self.serving[host] = (None, 0)
                background(self._client, host)

    def request(self, host):
        # A POST, because the supervisor repeats a GET that has failed.
        began, version, error = now(), None, None
        try:
            with socket.create_connection((self.ip[host], FRONT), timeout=30) as s:
                s.sendall(b"POST /q HTTP/1.1\r\nHost: app\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
                head, _, body = b"".join(iter(lambda: s.recv(4096), b"")).decode().partition("\r\n\r\n")
            version, error = (body, None) if head.startswith("HTTP/1.1 200") else (None, (head[9:12] + " " + body).strip() or "no answer")
        except OSError as e:
            error = type(e).__name__
        self.note("request", host=host, since=began, v=version, error=error)
        return version, began

    def _client(self, host):
        while True:
            self.serving[host] = self.request(host)
            time.sleep(random.uniform(0.5, 1.5) / self.rate)
