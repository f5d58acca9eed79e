"""A fleet with up to three services of one repository: the migration `schema`, the sharded `back`, and `front`. It only records."""
import contextlib
import http.client
import json
import os
import random
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from fleet.rig import PATIENCE, Fleet
from harness.record import FILE, Event
from harness.rig import FRONT
from harness.system import background, now, sh, until

PORTS = {"back": FRONT, "front": FRONT + 1}
LEAD = 1.0
SHIPPING = 300  # for what takes a sound fleet 20 s


class Stack(Fleet):
    def __init__(self, binary: str, hosts: int = 6, arm64: tuple[str, ...] = (), disks: str = "", stamped: bool = False, holding: bool = False) -> None:
        """Every three hosts are a shard. With stamped, no two builds of a commit have the same bytes."""
        self.stamped, self.holding, self.checkout = stamped, holding, threading.Lock()
        names = [f"h{i + 1}" for i in range(hosts)]
        self.shard = {name: str(i // 3 + 1) for i, name in enumerate(names)}
        self.processor = {name: "arm64" if name in arm64 else "amd64" for name in names} if arm64 else {}
        self.flags = {name: ["--label", f"shard={self.shard[name]}"] + (["--processor", self.processor[name]] if arm64 else []) for name in names}
        self.files: dict[str, dict[str, Any]] = {}
        self.answers: dict[tuple[str, str], tuple[float, str | None]] = {}
        self.unread, self.by_kind, self.reading = 0, dict[str, list[Event]](), threading.Lock()
        super().__init__(binary, os.path.dirname(binary), hosts=hosts, builders=1, disks=disks, rate=5)
        self.note("stack", shards=self.shard, processors=self.processor, lead=LEAD)
        sh("git init -q -b work repo")
        background(self._watch_hosts)

    def start(self, *names: str) -> None:
        for name in names:
            self.args[name] += self.flags.pop(name, [])
        super().start(*names)

    def events(self, kind: str, **fields: object) -> list[Event]:
        """Returns the events of one kind so far that have these values."""
        with self.reading, open(FILE, "rb") as file:
            file.seek(self.unread)
            for line in file.read().split(b"\n")[:-1]:
                self.unread += len(line) + 1
                event = json.loads(line)
                self.by_kind.setdefault(event["k"], []).append(event)
            return [e for e in self.by_kind.get(kind, []) if fields.items() <= e.items()]

    def _watch_hosts(self) -> None:
        """Records the end of each program, since one that is killed cannot, and each build that a host has on its disk."""
        gone: set[int] = set()
        held: set[tuple[str, str]] = set()
        while True:
            for e in self.events("start"):
                if e["pid"] not in gone and not os.path.exists(f"/proc/{e['pid']}"):
                    gone.add(e["pid"])
                    self.note("gone", pid=e["pid"])
            for host in self.processor:
                with contextlib.suppress(OSError, KeyError):  # Its power is off.
                    for build in [build for build in os.listdir(f"{self.data(host)}/builds") if (host, build) not in held]:
                        held.add((host, build))
                        self.note("holds", host=host, build=build)
            time.sleep(0.3)

    def finish(self) -> None:
        for bundle in {e["build"] for e in self.events("start")} if self.processor else ():
            self.note("variants", bundle=bundle, variants=self.ask("GetBuild", build=bundle).get("variants", []))
        super().finish()

    # The operator

    def attempt(self, *args: str) -> tuple[int, str]:
        """Gives an order under one key until its fate is known. Returns the exit code and what was printed."""
        key, began = self.key(), now()
        while True:
            sent = now()
            done = subprocess.run([self.binary, *args, "--key", key, "--identity", "keys/admin"], text=True, timeout=2 * SHIPPING,
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=self.environment("operator"))
            self.note("command", args=args, since=sent, code=done.returncode, text=done.stdout[-600:])
            unled = done.returncode in (1, 4) and any(word in done.stdout for word in ("leader", "majority", "no controller"))
            if not (done.returncode == 5 or unled) or now() > began + PATIENCE:
                return done.returncode, done.stdout
            time.sleep(1)

    def do(self, promise: str, *args: str) -> str:
        code, text = self.attempt(*args)
        self.need(promise, code == 0, f"`{' '.join(args)}` gave {code}: {text[-400:]}")
        return text

    def define(self, name: str, after: str | None = None, keep: int = 1, env: dict[str, str] | None = None, **rollout: object) -> None:
        """Applies a service's file."""
        # The program stays outside the build, as an interpreter would, since hosts that claim to be arm64 run it too.
        build = f"cp -r {name} out && echo ${{FLEETWAVE_PROCESSOR:-any}} >out/processor" + " && date +%s%N >out/stamp" * self.stamped
        source: dict[str, Any] = {"repository": f"{self.dir}/repo", "build": build, "output": "out", "poll": "300ms", "paths": [f"{name}/**"]}
        run: dict[str, Any] = {"command": [f"{self.tools}/prog"], "user": "root", "env": {"JOURNAL": f"{self.dir}/{FILE}", **(env or {})}}
        if self.holding:
            source["hold"] = True
        if self.processor:
            source |= {"processors": ["amd64", "arm64"], "cross_compile": True}
        if name == "schema":
            run["once"], run["env"]["GATE"] = True, f"{self.dir}/gate"
        else:
            run |= {"listen": f":{PORTS[name]}", "drain": "20s", "health": {"http": "/healthz", "timeout": "10s"}}
            rollout = {"waves": [100], "bake": "1s"} | rollout
        if name == "back":
            run |= {"replace": "stop-first", "advertise": {"path": "/ready", "lead": f"{LEAD}s"}}
            rollout = {"max_unavailable": {"per": {"shard": 1}, "keep": {"shard": keep}}} | rollout
        self.files[name] = {"name": name, "source": source, "run": run, "rollout": {"deadline": "10m"} | rollout} | ({"after": [after]} if after else {})
        Path(f"{name}.yaml").write_text(json.dumps(self.files[name]))
        self.note("service", name=name, after=after, keep=keep)
        self.do("P1", "apply", f"{name}.yaml")

    def begin(self, *chain: str, keep: int = 1, **rollout: Any) -> None:
        """Makes each of these services come after the one before it, ships a first commit, and starts the clients."""
        self.merge("base", *chain)
        for earlier, name in zip([None, *chain], chain, strict=False):
            self.define(name, earlier, keep, **rollout)
        self.is_live("base")
        for service in self.served:
            for host in self.hosts:
                background(self._serve, service, host)
        self.serves("base")

    @property
    def served(self) -> list[str]:
        return [name for name in self.files if name in PORTS]

    @contextlib.contextmanager
    def drain(self, selector: str, hosts: list[str]) -> Iterator[None]:
        with self.span("drain", hosts=hosts):
            self.do("D128", "hosts", "drain", selector, "--reason", "repairs")
            yield
            self.do("D128", "hosts", "undrain", selector)

    def newest_rollout(self, service: str) -> str:
        return str(max(self.get("ListRollouts", service=service, limit=1000)["rollouts"], key=lambda r: int(r["accepted"]["fleetMs"]))["id"])

    def roll_back(self, promise: str, service: str) -> None:
        """Undoes the newest rollout. It is named, since a second rollback soon after a first is otherwise taken for a mistake."""
        self.do(promise, "rollback", service, "--rollout", self.newest_rollout(service), "--reason", "it is slow")

    def runs_nothing(self, host: str) -> bool:
        return not self.processes(host, "program")

    def stage_of(self, change: str, service: str = "") -> tuple[str, str]:
        answer = self.ask("GetCommit", commit=self.events("change", name=change)[-1]["id"], service=service)
        return answer.get("stage", ""), " ".join(f"{answer.get('service')}: {answer.get('explanation')}".split())[:300]

    def status_of(self, service: str) -> Event:
        status: Event = (self.ask("Status/GetStatus", service=service).get("services") or [{}])[0]
        return status

    def is_live(self, change: str, service: str = "", promise: str = "P9") -> None:
        for name in [service] if service else self.events("change", name=change)[-1]["services"]:
            self._await_live(change, name, promise)

    def _await_live(self, change: str, service: str, promise: str) -> None:
        if not until(lambda: self.stage_of(change, service)[0] == "live", SHIPPING, 0.4):
            self.need(promise, False, f"{change} is not live after {SHIPPING} s, but {self.stage_of(change, service)}")

    # The engineers

    def change(self, name: str, *services: str, does: str = "ok", removes: str = "") -> str:
        """Commits a change to these services, or one that only takes an earlier change out. Returns the commit's id."""
        for service in services:
            folder = Path("repo", service, "changes")
            folder.mkdir(parents=True, exist_ok=True)
            if removes:
                (folder / removes).unlink()
            else:
                (folder / name).write_text(does)
        self.git(f"add -A && git -c user.name=t -c user.email=t@example.com commit -q -m {name}")
        commit: str = self.git("rev-parse HEAD")
        self.note("change", name=name, services=services, id=commit, does=does)
        return commit

    def merge(self, name: str, *services: str, does: str = "ok", removes: str = "") -> str:
        with self.checkout:
            commit = self.change(name, *services or self.files, does=does, removes=removes)
            self.push()
        return commit

    def branch(self, name: str, service: str, does: str = "ok") -> str:
        """Puts one change on a branch of that name, on top of the newest commit."""
        with self.checkout:
            self.git(f"checkout -q -b {name}")
            commit = self.change(name, service, does=does)
            self.git("checkout -q work")
        return commit

    # The clients

    def _fetch(self, service: str, host: str, method: str, path: str) -> tuple[str | None, str | None]:
        """Returns the body of a good answer, or else the error."""
        try:
            with contextlib.closing(http.client.HTTPConnection(self.ip[host], PORTS[service], timeout=60)) as conn:
                conn.request(method, path, headers={"Connection": "close"})
                reply = conn.getresponse()
                return (reply.read().decode(), None) if reply.status == 200 else (None, str(reply.status))
        except (OSError, http.client.HTTPException) as error:
            return None, type(error).__name__

    def _serve(self, service: str, host: str) -> None:
        if service == "back":
            background(self._probe, host)
        while True:
            began = now()
            version, error = self._fetch(service, host, "POST", "/q")  # The front would repeat a GET that has failed.
            self.note("request", service=service, host=host, since=began, v=version, error=error)
            self.answers[service, host] = began, version
            time.sleep(random.uniform(0.5, 1.5) / self.rate)

    def _probe(self, host: str) -> None:
        """Does what a load balancer does."""
        while True:
            began = now()
            self.note("probe", host=host, error=self._fetch("back", host, "GET", "/ready")[1], since=began)
            time.sleep(LEAD / 5)

    def serves(self, has: str, lacks: str = "", service: str = "", hosts: list[str] | None = None, promise: str = "P9") -> None:
        """Claims that these hosts come to answer with a version that has one change and lacks another."""
        began = now()

        def others() -> dict[str, str | None]:
            last = {f"{s} on {h}": self.answers.get((s, h), (0, None)) for s in ([service] if service else self.served) for h in hosts or self.hosts}
            return {who: v for who, (t, v) in last.items() if t < began or not v or has not in v.split() or lacks in v.split()}
        if not until(lambda: not others(), SHIPPING):
            waits = {name: self.status_of(name).get("waitingFor") for name in self.files}
            self.need(promise, False, f"after {SHIPPING} s these lack {has!r} or have {lacks!r}: {others()}; the services wait for {waits}")

    def stays(self, promise: str, service: str, has: str, lacks: str = "", hosts: list[str] | None = None) -> contextlib.AbstractContextManager[None]:
        """Claims that meanwhile these hosts start, and answer with, no version that lacks one change or has another."""
        return self.span("stays", promise=promise, service=service, has=has, lacks=lacks, hosts=hosts or self.hosts)
