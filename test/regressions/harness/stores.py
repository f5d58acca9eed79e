"""Moves builds over slow links to stores, which can be stopped, emptied or given a bucket."""
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import textwrap
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from harness.rig import (
    BINARY, CONTROL, Json, apply, await_live, fw, get, merge, must, must_fw, need, processes, repository, run, until, web, web_service, write,
)

STORES = {'store-us-east': '127.74.0.8', 'store-eu-west': '127.74.0.9'}
QUICK = 'rollout: {waves: [100], bake: 1s}'
CLIENT = 4242  # The group of the clients that `background` starts, by which a firewall rule knows them.


def ask(*args: str) -> Json:
    """Returns a command's last line of JSON."""
    lines = [line for line in fw(*args, '--json')[1].splitlines() if line.startswith('{')]
    return json.loads(lines[-1]) if lines else {}


def status(service: str = 'web') -> Json:
    return (ask('status', service).get('services') or [{}])[0]


def running(service: str = 'web') -> Json | None:
    rollout = status(service).get('rollout')
    return rollout if rollout and not rollout.get('ending') else None


def served(hosts: Sequence[str]) -> list[str]:
    return [get(host)[1] for host in hosts]


def all_serve(hosts: Sequence[str], text: str, seconds: float) -> bool:
    return bool(until(lambda: set(served(hosts)) == {text}, seconds))


def ship(version: str, *flags: str, megabytes: int = 0, **program: Any) -> str:
    build(version, megabytes, **program)
    return must_fw('ship', '-s', 'web', 'v' + version, *flags)


def build(version: str, megabytes: int = 0, **program: Any) -> None:
    web('v' + version, version, **program)
    if megabytes:
        open(f'v{version}/bulk', 'wb').write(os.urandom(megabytes << 20))


class Client(subprocess.Popen[bytes]):
    """A command that runs in the background, and writes to a log."""
    args: list[str]
    log: str

    def text(self) -> str:
        return open(self.log).read().strip()


def background(*args: str, log: str = 'client.log') -> Client:
    client = Client([BINARY, *args], stdout=open(log, 'w'), stderr=subprocess.STDOUT, group=CLIENT,
                    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    client.log = log
    return client


def finish(client: Client, seconds: float) -> int | None:
    """Returns the exit code, or None if the client still runs."""
    until(lambda: client.poll() is not None, seconds)
    print(f'$ fleetwave {" ".join(client.args[1:])}    [exit {client.poll()}]\n' + textwrap.indent('\n'.join(client.text().splitlines()[-8:]), '    '))
    return client.poll()


def firewall(*rules: str) -> None:
    """Replaces the rules for packets that leave a process in this script's network."""
    must('nft', '-f', '-', input='table ip t {}\ndelete table ip t\ntable ip t {\nchain out {\ntype filter hook output priority 0;\n' + '\n'.join(rules) + '\n}\n}\n')


def slow_uplink() -> None:
    """Gives the clients 1 MB/s towards the stores."""
    firewall(f'meta skgid {CLIENT} ip daddr {{ {", ".join(STORES.values())} }} limit rate over 1 mbytes/second drop')


def begin_slow_ship(version: str, *flags: str, log: str = 'client.log', **program: Any) -> Client:
    """Returns a `ship` that is three seconds into an upload of half a minute."""
    build(version, 30, **program)
    slow_uplink()
    client = background('ship', '-s', 'web', 'v' + version, *flags, log=log)
    time.sleep(3)
    need(client.poll() is None, 'the upload ended early: ' + client.text())
    return client


class Node:
    """One process of `fleetwave dev`, which can be stopped, and started again with other flags."""
    def __init__(self, name: str) -> None:
        self.name, self.data, self.log = name, os.path.abspath('fleet/data/' + name), f'fleet/logs/{name}.log'
        self.args = next(iter(self.pids().values()))
        self.address = self.args[self.args.index('--listen') + 1].split(':')[0]

    def pids(self) -> dict[int, list[str]]:
        return processes(os.path.abspath('fleet/identities/' + self.name))

    def send(self, number: int) -> None:
        for pid in self.pids():
            os.kill(pid, number)

    def stop(self, number: int = signal.SIGTERM) -> 'Node':
        self.send(number)
        need(until(lambda: not self.pids(), 30), self.name + ' did not stop')
        time.sleep(0.2)
        return self

    def power_off(self) -> 'Node':
        """Kills a host's agent, supervisors and programs."""
        self.stop(signal.SIGKILL)
        supervisors = [pid for pid, args in processes('supervisor').items() if args[-1].startswith(self.data + '/')]
        children = [int(pid) for one in supervisors for pid in run('ps', '-o', 'pid=', '--ppid', str(one))[1].split()]
        for pid in supervisors + children:
            os.kill(pid, signal.SIGKILL)
        return self

    def new_disk(self, megabytes: int = 0) -> 'Node':
        shutil.rmtree(self.data)
        os.mkdir(self.data)
        if megabytes:
            must('mount', '-t', 'tmpfs', '-o', f'size={megabytes}m', 'disk', self.data)
        return self

    def start(self, *flags: str, **more: Any) -> 'Node':
        env = os.environ | {'AWS_ACCESS_KEY_ID': 'test', 'AWS_SECRET_ACCESS_KEY': 'testtest', 'AWS_EC2_METADATA_DISABLED': 'true'}
        subprocess.Popen([*self.args, *flags], stdout=open(self.log, 'a'), stderr=subprocess.STDOUT, env=env, **more)
        return self

    def await_up(self) -> 'Node':
        need(until(lambda: get(self.address, '/healthz', port=9400)[0] == 200, 40), f'{self.name} did not start: {self.tail()}')
        return self

    def metric(self, name: str) -> float:
        found = re.search(rf'^fleetwave_{re.escape(name)} (\S+)', get(self.address, '/metrics', port=9400)[1], re.M)
        return float(found[1]) if found else -1

    def whole(self) -> float:
        return self.metric('store_builds{state="whole"}')

    def megabytes(self) -> int:
        return int(run('du', '-sm', self.data)[1].splitlines()[-1].split()[0])

    def tail(self, lines: int = 4) -> str:
        return '\n'.join(line[:330] for line in open(self.log).read().splitlines()[-lines:])


class Line:
    """A TCP proxy on loopback. All its connections share `rate` bytes a second in each direction, if that is set."""
    def __init__(self, port: int, target: int) -> None:
        self.rate, self.moved, self.free, self.lock = 0, [0, 0], [0.0, 0.0], threading.Lock()
        server = socket.create_server(('127.0.0.1', port), backlog=512)
        def accept() -> None:
            while True:
                near, far = server.accept()[0], socket.create_connection(('127.0.0.1', target))
                for way in ((near, far, 0), (far, near, 1)):
                    threading.Thread(target=self.pump, args=way, daemon=True).start()
        threading.Thread(target=accept, daemon=True).start()

    def pump(self, source: socket.socket, sink: socket.socket, way: int) -> None:
        try:
            while data := source.recv(16384 if self.rate else 1 << 20):
                with self.lock:
                    self.free[way] = due = max(self.free[way], time.time()) + len(data) / self.rate if self.rate else 0
                time.sleep(max(0, due - time.time()))
                sink.sendall(data)
                self.moved[way] += len(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            sink.close()


def bucket(name: str, port: int) -> tuple[list[str], Line]:
    """Starts an S3 server with one bucket. Returns a store's flags for it, and the line to it."""
    need(shutil.which('versitygw'), 'versitygw is not on PATH')
    os.makedirs(f's3-{name}/builds')
    subprocess.Popen(['versitygw', '--access', 'test', '--secret', 'testtest', '--port', f'127.0.0.1:{port}', '--keep-alive', '--quiet', 'posix', os.path.abspath('s3-' + name)],
                     stdout=open(f's3-{name}.log', 'w'), stderr=subprocess.STDOUT)
    need(until(lambda: get('127.0.0.1', port=port)[0], 20), 'the S3 server did not start: ' + open(f's3-{name}.log').read()[-400:])
    return ['--bucket', f's3://builds?region=us-east-1&endpoint=http://127.0.0.1:{port + 1}&use_path_style=true'], Line(port + 1, port)


def source_service(more: str = QUICK, source_more: str = '', change: Callable[[str], str] = str, **program: Any) -> str:
    """Makes a repository whose folder `app` is the build, and applies a service that follows it."""
    origin = repository()
    web('src/app', '1', **program)
    first = merge('one')
    apply(change(web_service(f'source: {{repository: {origin}, build: "cp -r app out", output: out{source_more}}}\n' + more)))
    return first


SLOW_START = 'while os.path.exists("/run/cold"): time.sleep(0.1)'


def patient(text: str) -> str:
    return text.replace('start_timeout: 8s', 'start_timeout: 5m')


def withdraw_slowly(hosts: Sequence[str]) -> None:
    """Rolls version 2 back. The earlier program is slow to start, as one with a cold cache is, so version 2 serves on meanwhile."""
    if not CONTROL:
        write('/run/cold', '')
    print(must_fw('rollback', 'web', '--reason', 'bad'))
    time.sleep(12)
    need(all_serve(hosts, '1' if CONTROL else '2', 5), f'hosts serve {served(hosts)}')


def queue_builds(count: int, megabytes: int, related: bool) -> Node:
    """Freezes a service that follows a branch, and merges commits until the stores have so many more builds. Related ones differ by a few bytes."""
    origin, store = repository(), Node('store-eu-west')
    web('src/app', '0001')
    open('seed', 'wb').write(os.urandom(megabytes << 20))
    bulk = f'cat app/version {os.path.abspath("seed")}' if related else f'head -c {megabytes}M /dev/urandom'
    first = merge('one')
    apply(web_service(f'source: {{repository: {origin}, build: "cp -r app out; {bulk} > out/bulk", output: out}}\n' + QUICK))
    await_live(first)
    time.sleep(3)
    must_fw('freeze', 'web', '--reason', 'holidays')
    for i in range(count):
        write('src/app/version', f'{i + 2:04}')
        merge(f'commit {i + 2}')
    need(until(lambda: all(Node(name).whole() > count for name in STORES), 400, every=1), f'only {store.whole()} builds were stored')
    time.sleep(3)
    return store
