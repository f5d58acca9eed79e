"""The fleet of ../trains with a whole stack on it: a migration, a backend, a frontend, and a sharded program with its data. It only records."""
import contextlib
import itertools
import json
import os
import random
import re
import shlex
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from typing import Any

from fleet import CLIENTS, Fleet, background, need, now, sh, until  # type: ignore[import-not-found]

Json = dict[str, Any]

PORTS = {"api": 8080, "web": 8081, "leaf": 8082}
RACKS = {"r1": ["h1", "h2"], "r2": ["h3", "h4"], "r3": ["h5", "h6"]}
SHARD = {host: shard for hosts in RACKS.values() for host, shard in zip(hosts, "ab", strict=True)}
HOSTS = list(SHARD)
DATA = ["model", "index-a", "index-b"]
SERVICES = ["schema", *PORTS, *DATA]
LEAD = 1
# Gives each tree of the frontend bytes of its own, which take a slow host half a minute to fetch.
BALLAST = """python3 -c 'import os, random; open("out/ballast", "wb").write(random.Random(str(sorted(os.listdir("out/changes")))).randbytes(1500000))'"""


class Stack(Fleet):
    """Each of three racks has one replica of each of two shards. The four canaries run only the backend."""

    def __init__(self, binary: str) -> None:
        sh("mkdir data out && mount -t tmpfs -o mode=755 memory data && mount -t tmpfs memory out")
        self.numbers, self.clone, self.over = itertools.count(1), threading.RLock(), threading.Event()
        self.answers: dict[tuple[str, str], Json] = {}
        self.services: dict[str, Json] = {}
        self.touches: dict[str, list[str]] = {}
        self.noted: dict[tuple[str, str], Any] = {}
        super().__init__(binary, hosts=len(HOSTS), canaries=4, builder_flags=("--jobs", "3"),
                         regions={host: "west" if rack == "r2" else "east" for rack, hosts in RACKS.items() for host in hosts})
        background(self._watch_programs)

    def join(self, name: str) -> None:
        rack = next((rack for rack, hosts in RACKS.items() if name in hosts), "canaries")
        labels = ["canary=no", f"shard={SHARD[name]}"] if name in SHARD else ["canary=yes"]
        self._enrol("host", name, "--rack", rack, *[word for label in labels for word in ("--label", label)])
        self.hosts.append(name)
        self.canaries += [name] * (name not in SHARD)

    def fresh(self, prefix: str) -> str:
        return f"{prefix}{next(self.numbers)}"

    # The services

    def describe_services(self, chance: random.Random) -> list[Json]:
        """The seed chooses how many replicas must stay, whether the backend is stopped first too, and whether culprits are reverted."""
        keep, api_stops_first, reverts = chance.choice([1, 2]), chance.random() < 0.4, chance.random() < 0.5
        sharded = {"leaf": keep} | ({"api": 1} if api_stops_first else {})
        self.note("stack", wall=time.time() - now(), shard=SHARD, canaries=self.canaries, keep=sharded, lead=LEAD)
        self.saw(f"replicas to keep: {sharded}; culprits are {'reverted' if reverts else 'held'}")
        counted = {"canary": "no"}
        rollout = {"waves": [34, 100], "bake": "2s", "deadline": "100s",
                   "ignore_silent": {"after": "10s", "max": 2}, "ignore_slow": {"after": "10s", "max": 1}}

        def program(name: str, **more: Any) -> Json:
            run: Json = {"command": "./prog", "user": "root", "drain": "4s", "env": {"JOURNAL": f"{self.dir}/record.jsonl"}}
            if name in PORTS:
                run |= {"listen": f":{PORTS[name]}", "health": {"http": "/healthz", "start_timeout": "10s"}}
            if name in sharded:
                run |= {"replace": "stop-first", "home": "read-only", "advertise": {"path": "/ready", "lead": f"{LEAD}s"}}
            return run | more

        def policy(name: str) -> Json:
            return rollout | ({"max_unavailable": {"per": {"shard": 1}}, "min_healthy": {"shard": sharded[name]}} if name in sharded else {})

        def source(name: str, **more: Any) -> Json:
            return {"repository": f"{self.dir}/origin", "paths": [name], "output": "out", "poll": "300ms",
                    "build": f"cp -r {name} out && touch out/of-{name} && cp {os.path.dirname(self.binary)}/prog out/" + f" && {BALLAST}" * (name == "web")} | more

        culprits: Json = {"on_culprit": "revert", "revert_after": "15s"} if reverts else {"hold": True}
        reads = {"index": {"by": "shard"}, "model": {"reload": "watch", "confirm": {"http": "/versions"}, "timeout": "5s"}}
        return [
            {"name": "model", "hosts": counted, "readers": "leaf", "rollout": rollout},
            {"name": "index", "hosts": counted, "readers": "leaf", "for_each": {"shard": ["a", "b"]},
             "rollout": {"waves": [34, 100], "bake": "2s", "deadline": "100s", "ignore_silent": {"after": "10s", "max": 1}}},
            {"name": "leaf", "hosts": counted, "run": program("leaf", reads=reads, data="db"), "rollout": policy("leaf")},
            {"name": "schema", "hosts": {"name": ["h1", "h3"]}, "source": source("schema"), "rollout": {"deadline": "60s"},
             "run": program("schema", once=True, env={"JOURNAL": f"{self.dir}/record.jsonl", "ONCE": "yes"})},
            {"name": "api", "after": ["schema"], "source": source("api", **culprits), "run": program("api"), "try": {"secrets": True},
             "rollout": policy("api") | {"canary": {"hosts": {"canary": "yes"}}}},
            {"name": "web", "after": ["api"], "hosts": counted, "source": source("web", hold=True), "run": program("web"), "rollout": rollout},
        ]

    def set_up(self, chance: random.Random) -> None:
        self.land("base", ["schema", "api", "web"])
        with open("stack.yaml", "w") as file:
            json.dump(self.describe_services(chance), file, indent=1)
        need(until(lambda: self.cli("apply", "stack.yaml")[0] == 0, 30, 1), f"the stack is refused: {self.events('cli')[-1]['text']}")
        self.must("ship", "model", self.data_folder("model", "m"))
        self.must("ship", "index", self.index_folder("i"), "--each")
        self.must("ship", "leaf", self.leaf_folder())
        self.must("where", self.ids["base"], "--wait", "2m")
        for place in self.places():
            self.answers[place] = {}
            background(self._call, *place)
        for service, host in itertools.product(self.events("stack")[0]["keep"], HOSTS):
            background(self._balance, service, host)
        need(until(lambda: all(answer.get("build") for answer in self.answers.values()), 60), f"not all serve: {self.answers}")
        self.note("begun")

    def places(self) -> list[tuple[str, str]]:
        return [*itertools.product(PORTS, HOSTS), *(("api", host) for host in self.canaries)]

    # What is shipped

    def data_folder(self, service: str, prefix: str, folder: str = "") -> str:
        """Gives each version a size of its own, by which the judge knows its rollouts."""
        number = next(self.numbers)
        name, size = f"{prefix}{number}", 1000 + 200 * number
        os.makedirs(folder := folder or f"out/{name}")
        with open(f"{folder}/text", "w") as file:
            file.write(name.ljust(size))
        self.note("data", service=service, name=name, size=size)
        return folder

    def index_folder(self, prefix: str) -> str:
        folder = "out/" + self.fresh("shards")
        for shard in "ab":
            self.data_folder(f"index-{shard}", prefix if shard == "a" else "i", f"{folder}/{shard}")
        return folder

    def leaf_folder(self, does: str = "ok") -> str:
        name = self.fresh("l")
        os.makedirs(f"out/{name}/changes")
        shutil.copy(f"{os.path.dirname(self.binary)}/prog", f"out/{name}")
        with open(f"out/{name}/changes/{name}", "w") as change, open(f"out/{name}/ballast", "wb") as ballast:
            change.write(does)
            ballast.write(os.urandom(1_500_000))
        return f"out/{name}"

    def land(self, name: str, services: list[str], does: str = "ok", mends: str = "") -> str:
        """Merges a commit that adds one change to each of these services. It starts again if Fleetwave pushes first."""
        with self.clone:
            while True:
                self.pull()
                for service in services:
                    self.write(f"{service}/changes/{name}", does)
                    if mends and os.path.exists(f"work/{service}/changes/{mends}"):
                        self.write(f"{service}/changes/{mends}", "ok")
                self.git("add -A")
                self.git(f"commit -q -m {name}")
                commit = self.git("rev-parse HEAD")
                if self.push(name, race=True):
                    self.note("change", name=name, id=commit, services=services, sound=does == "ok")
                    self.touches[name], self.ids[name] = services, commit
                    return name

    def branch(self, name: str, base: str, does: str = "ok") -> str:
        """Pushes a branch with one change to the backend."""
        with self.clone:
            self.git("fetch -q origin '+refs/fleetwave/*:refs/fleetwave/*' '+refs/heads/*:refs/remotes/origin/*'")
            self.git(f"reset -q --hard {base}")
            self.write(f"api/changes/{name}", does)
            self.git("add -A")
            self.git(f"commit -q -m {name}")
            self.git(f"push -q origin HEAD:refs/heads/{name}")
        return name

    def tip_of(self, service: str) -> str:
        return " ".join(sorted(self.git(f"ls-tree --name-only main:{service}/changes", "origin").split()))

    # Orders

    def run(self, words: list[str], timeout: float) -> tuple[int, str]:
        """A command that takes too long is killed, and then has the code of an unknown fate."""
        try:
            done = subprocess.run([self.binary, *words, "--identity", "keys/admin"], capture_output=True, text=True, timeout=timeout,
                                  stdin=subprocess.DEVNULL, env={"PATH": os.environ["PATH"], "HOME": self.dir})
        except subprocess.TimeoutExpired:
            return 5, "it was killed"
        need(done.returncode in range(6) and done.returncode != 2, f"{words} gave {done.returncode}: {done.stderr}")
        return done.returncode, done.stdout + done.stderr

    def order(self, *args: str, timeout: float = 40, tries: int = 4) -> bool:
        """Gives an order, and repeats it under its key while its fate is unknown. The key is its reason too."""
        key, began, fate = self.fresh("key-") + "-", now(), "refused"
        words = [*args, "--key", key, "--reason", key]
        self.note("sent", args=args, key=key)
        for _ in range(tries):
            code, text = self.run(words, timeout)
            if code == 4 and (whole := re.search(rf"^  fleetwave ({args[0]} .*--key {key}.*)$", text, re.M)):  # It must name its target.
                words = shlex.split(whole[1])
                code, text = self.run(words, timeout)
            elif code == 4 and (target := re.search(r"If that is the freeze to end, add (--freeze \S+)", text)):
                words += target[1].split()
                code, text = self.run(words, timeout)
            fate = "ok" if code in (0, 3) else "unknown" if code == 5 else fate
            if code != 5:
                break
        self.note("ordered", args=args, key=key, since=began, fate=fate, code=code, text=text[-600:])
        return code == 0

    # Faults

    def cut(self, name: str, seconds: float) -> None:
        with self.cut_off(name):
            time.sleep(seconds)

    @contextlib.contextmanager
    def cut_off(self, *names: str) -> Iterator[None]:
        """Drops Fleetwave's packets to and from these nodes. Clients still get through."""
        self.fault("cut", *names)
        ports = f"{min(PORTS.values())}-{max(PORTS.values())}"
        rule = f"policy drop; oif lo accept; iif lo accept; tcp sport {ports} accept; tcp dport {ports} accept"
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}\n" for hook in ["input", "output"])
        for name in names:
            sh(f"nsenter --net=/run/netns/{name} nft -f -", input=f"table ip cut {{\n{chains}}}\n")
        yield
        for name in names:
            sh(f"nsenter --net=/run/netns/{name} nft delete table ip cut")

    def slow_down(self, host: str, seconds: float) -> None:
        self.fault("slow link", host)
        sh(f"tc qdisc add dev v{host} root tbf rate 400kbit burst 10k latency 200ms")
        time.sleep(seconds)
        sh(f"tc qdisc del dev v{host} root")

    def power_cut(self, *hosts: str) -> None:
        """Stops these machines in one instant."""
        self.fault("power cut", *hosts)
        for how in signal.SIGSTOP, signal.SIGKILL, signal.SIGKILL:
            for pid, _ in [process for host in hosts for process in self._below(host)]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, how)
        for host in hosts:
            self.procs[host].kill()
            self.procs[host].wait()

    def empty(self, name: str) -> None:
        self.fault("empty disk", name)
        sh(f"rm -rf data/{name} || (sleep 1; rm -rf data/{name})")

    # What is recorded all the time

    def _news(self, kind: str, subject: str, **fields: Any) -> None:
        if self.noted.get((kind, subject)) != fields:
            self.noted[kind, subject] = fields
            self.note(kind, **fields)

    def read_rollouts(self, limit: int) -> None:
        for r in self.ask("ListRollouts", limit=limit, withTryouts=True).get("rollouts", []):
            release = {key: value for key, value in r["release"].items() if key != "run"}
            brief = {key: value for key, value in r.items() if key not in ("previous", "policy", "hostNotes")}
            self._news("rollout", r["id"], rollout=brief | {"release": release})

    def _watch(self) -> None:
        for turn in itertools.count():
            self.read_rollouts(30 if turn % 10 else 1000)
            for name in SERVICES:
                if service := self.ask("GetService", service=name):
                    self.services[name] = service
                    for bar in service.get("barred", []):
                        self._news("bar", bar["build"], service=name, build=bar["build"], reason=bar["reason"][:400])
                    for tryout in service.get("tryouts", []):
                        self._news("tryout", tryout["id"], tryout=tryout)
            for name in random.sample(newest := list(self.ids)[-12:], min(4, len(newest))):
                self.stage(name, random.choice(self.touches[name]))
            time.sleep(0.4)

    def stage(self, name: str, service: str) -> str:
        began, answer = now(), self.ask("GetCommit", commit=self.ids[name], service=service)
        if answer:
            self.note("stage", name=name, service=service, since=began, stage=answer["stage"], why=answer.get("explanation", "")[:200])
        return str(answer.get("stage"))

    def _watch_programs(self) -> None:
        """Notes the end of each program, since one that is killed cannot."""
        alive: dict[int, float] = {}
        seen = 0
        while True:
            starts = self.events("start")
            alive |= {e["pid"]: e["t"] for e in starts[seen:]}
            seen = len(starts)
            for pid, last in list(alive.items()):
                looked = now()
                if os.path.exists(f"/proc/{pid}/exe"):
                    alive[pid] = looked
                else:
                    self.note("gone", pid=pid, since=last)
                    del alive[pid]
            time.sleep(0.2)

    def _send(self, service: str, host: str, request: str, timeout: float) -> tuple[str, str]:
        """Returns the status and the body, or the name of an error."""
        try:
            with socket.create_connection((self.ip[host], PORTS[service]), timeout, (random.choice(CLIENTS), 0)) as s:
                s.sendall(f"{request} HTTP/1.1\r\nHost: {service}\r\nConnection: close\r\nContent-Length: 0\r\n\r\n".encode())
                head, _, body = b"".join(iter(lambda: s.recv(8192), b"")).decode().partition("\r\n\r\n")
        except OSError as error:
            return type(error).__name__, ""
        return head[9:12] or "closed", body

    def _call(self, service: str, host: str) -> None:
        while True:
            began, (status, body) = now(), self._send(service, host, "POST /q", 70)  # The front would repeat a GET that has failed.
            answer = dict(zip(["v", "build", "index", "model", "n"], body.split("|"), strict=True)) if status == "200" else {"error": status}
            self.answers[service, host] = answer
            self.note("answer", service=service, host=host, since=began, **{key: value for key, value in answer.items() if key != "v"})
            time.sleep(random.uniform(0.15, 0.45))

    def _balance(self, service: str, host: str) -> None:
        while True:
            began = now()
            if self._send(service, host, "GET /ready", 5)[0] == "200":
                self.note("ready", service=service, host=host, since=began)
            time.sleep(0.3)
