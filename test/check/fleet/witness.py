"""Redis as the witness of P10 for programs' data, through a seeded mix of switches, crashes and disk faults."""
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import threading
import time

import scenarios
from fleet import PATIENCE, Fleet
from machines import background, now, read, sh, until
from scenarios import scenario

SYNCS, SAVES_AT_STOP = "--appendonly yes --appendfsync always", "--save 86400 1"
DATA = {"data": "db", "replace": "REPLACE_STOP_FIRST"}
CONTAINER = DATA | {"runtime": "RUNTIME_CONTAINER"}
# Each service's settings, its folder, how it keeps its writes, and whether its shell stays.
KINDS = {
    "plain": (DATA, "$DATA", SYNCS, False),
    "in-its-home": ({"home": "HOME_DATA", "replace": "REPLACE_STOP_FIRST"}, "$HOME", SYNCS, True),
    "behind-a-shell": (DATA, "$DATA", SAVES_AT_STOP, True),
    "contained": (CONTAINER, "$DATA", SAVES_AT_STOP, True),
}


class Witness:
    """Counts up in one host's Redis. No number may come twice, except for those that a crash takes from one that saves only at its stop."""

    def __init__(self, f: Fleet, host: str, service: str) -> None:
        self.f, self.host, self.service, self.address = f, host, service, (f.ip[host], port_of(service))
        self.confirmed = self.saved = self.programs = 0
        self.program, self.crashed, self.asked_at, self.writes = "", False, 0.0, 0
        background(self.keep_counting)

    def keep_counting(self) -> None:
        while True:
            began = now()
            with contextlib.suppress(OSError), socket.create_connection(self.address, timeout=3) as s:
                s.sendall(b"INCR n\r\nINFO server\r\nQUIT\r\n")
                if answer := re.match(r":(\d+).*run_id:(\w+)", b"".join(iter(lambda: s.recv(4096), b"")).decode(), re.S):
                    self.judge(int(answer[1]), answer[2])
                    self.asked_at = began
            time.sleep(0.05)

    def judge(self, number: int, program: str) -> None:
        least = self.saved if self.crashed and KINDS[self.service][2] == SAVES_AT_STOP else self.confirmed
        if number <= least:
            self.f.fact("D73", False, f"{self.service} on {self.host} counted to {number} after it had confirmed {least}")
        if program != self.program:
            self.program, self.programs = program, self.programs + 1
            self.saved = min(number - 1, self.confirmed)  # An answer may have been lost, of a write that is not saved yet.
        self.confirmed, self.writes = number, self.writes + 1


def port_of(service: str) -> int:
    return 6400 + list(KINDS).index(service)


def apply(f: Fleet, service: str) -> None:
    settings, folder, keeps, shell_stays = KINDS[service]
    line = f'/usr/bin/redis-server --port "$PORT" --bind 127.0.0.1 --protected-mode no --dir "{folder}" {keeps}'
    run = {"command": ["/bin/sh", "-c", f"{line}; exit" if shell_stays else f"exec {line}"], "listen": f":{port_of(service)}", **settings}
    f.must("P1", "ApplyService", service={"name": service, "run": run, "drainsForever": True, "policy": {"wavesPercent": [100], "bakeMs": 0, "deadlineMs": 150_000}})


def ship(f: Fleet, service: str, number: int) -> dict:
    os.makedirs(folder := f"images/{service}-{number}")
    sh(f"echo {service} {number} >version", cwd=folder)
    what = [folder]
    if "runtime" in KINDS[service][0]:
        sh("cp ../redis.tar . && tar -cf version.tar version", cwd=folder)
        layers = ["redis.tar", "version.tar"]
        config = {"os": "linux", "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[os.uname().machine], "config": {"User": str(1000 * (number % 3))},
                  "rootfs": {"type": "layers", "diff_ids": ["sha256:" + sh(f"sha256sum <{folder}/{layer}").split()[0] for layer in layers]}}
        for name, content in [("manifest.json", [{"Config": "config.json", "Layers": layers}]), ("config.json", config)]:
            with open(f"{folder}/{name}", "w") as file:
                json.dump(content, file)
        sh(f"tar -C {folder} -cf {folder}.tar manifest.json config.json {' '.join(layers)} && rm -r {folder}")
        what = ["--image", f"{folder}.tar"]
    code, answer = f.cli("ship", *what, "-s", service, "--detach")
    return f.need("P1", code in (0, 3) and answer, f"a ship of {service} exits with {code}: {answer}")


def drain(f: Fleet, host: str) -> None:
    f.kill(host, how=signal.SIGTERM)
    sh(f"flock {f.data(host)}/agent.lock true")  # A dying process loses its command line before its locks.
    sh(f"nsenter --net=/run/netns/{host} --mount=/proc/{f.holders[host].pid}/ns/mnt {f.binary} drain --data {f.dir}/data/{host}", env=f.environment(host))


def kill_the_agent(f: Fleet, host: str) -> None:
    f.kill(host)
    f.start(host)


def kill_the_supervisors(f: Fleet, host: str) -> None:
    f.strike(host, "supervisor")


def crash_redis(f: Fleet, host: str) -> None:
    f.fault("kill program", host)
    f.send([pid for pid in f.processes(host) if read(f"/proc/{pid}/comm").startswith("redis")], signal.SIGKILL)


def cut_the_power(f: Fleet, host: str) -> None:
    f.reboot(host)


def empty_the_data_folder(f: Fleet, host: str) -> None:
    drain(f, host)
    f.fault("empty --data", host)
    sh(f"find {f.data(host)}/ -mindepth 1 -maxdepth 1 ! -name kept -exec rm -rf {{}} +")
    f.start(host)


def boot_without_the_volumes(f: Fleet, host: str) -> None:
    drain(f, host)
    f.fault("missing volumes", host)
    os.rename(kept := f"{f.data(host)}/kept", f"{kept}.away")
    os.mkdir(kept)
    f.start(host)
    f.fact("D73", until(lambda: "is missing" in (f.report_of(host, "plain").get("trouble") or ""), PATIENCE), f"{host} does not say that a folder is missing")
    os.rename(f"{kept}.away", kept)


CRASHES = [crash_redis, cut_the_power]
FAULTS = [*CRASHES, kill_the_agent, kill_the_supervisors, empty_the_data_folder, boot_without_the_volumes]


@scenario(70, threads=350, controllers=1, relays=1, hosts=2, disks="h")
def real_stores(f: Fleet) -> None:
    """Each fault strikes twice during a switch, or ten times with --full. It needs runc and Redis."""
    assert shutil.which("runc") and shutil.which("redis-server"), "runc or redis-server is not installed"
    assert scenarios.OPTIONS
    r, numbers = random.Random(scenarios.OPTIONS.seed[0]), itertools.count()
    files = {"/usr/bin/redis-server", "/bin/sh", *re.findall(r"/\S+(?= \()", sh("ldd /usr/bin/redis-server /bin/sh"))}
    sh(f"tar -C / -chf images/redis.tar {' '.join(path[1:] for path in sorted(files))}")
    for host in f.hosts:
        f.args[host] += ["--volumes", f"{f.dir}/data/{host}/kept"]
    f.reboot(*f.hosts)
    witnesses = [Witness(f, host, service) for host in f.hosts for service in KINDS]

    def settle(rollouts: list[dict], after: str) -> None:
        for rollout in rollouts:
            f.need("P1", f.ending(rollout), f"a rollout has not ended after {after}")
        began = now()
        until(lambda: all(w.asked_at > began for w in witnesses), PATIENCE)
        down = [(w.host, w.service, f.report_of(w.host, w.service)) for w in witnesses if w.asked_at <= began]
        f.need("P8", not down, f"after {after}, these do not serve: {down}")
        for w in witnesses:
            w.crashed = False

    for service in KINDS:
        apply(f, service)
    settle([ship(f, service, next(numbers)) for service in KINDS], "the first ship")
    faults = FAULTS * (10 if scenarios.OPTIONS.full else 2)
    for fault in r.sample(faults, len(faults)):
        host, services, delay, clients_stay = r.choice(f.hosts), r.sample(list(KINDS), 3), r.uniform(0, 1), r.uniform(0, 2)
        with contextlib.ExitStack() as idle:
            for w in r.sample(witnesses, len(witnesses) // 2):
                with contextlib.suppress(OSError):
                    idle.enter_context(socket.create_connection(w.address, timeout=3))
            rollouts = [ship(f, service, next(numbers)) for service in services]
            threading.Timer(clients_stay, idle.pop_all().close).start()
        time.sleep(delay)
        for w in witnesses:
            w.crashed = w.host == host and fault in CRASHES
        fault(f, host)
        settle(rollouts, fault.__name__)
    f.saw(f"{sum(w.programs for w in witnesses)} programs confirmed {sum(w.writes for w in witnesses)} writes")
