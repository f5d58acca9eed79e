"""A fleet under a steady stream of commits. Each node is a small machine, with network, mount and process namespaces of its own. It needs cc, ip and tc."""
import contextlib
import http.client
import json
import os
import signal
import ssl
import subprocess
import threading
import time
from collections.abc import Callable
from typing import Any

from harness import rig
from harness.rig import BINARY, Json, NotStaged

BEGAN = time.time()
REGIONS = ['east', 'west', 'south']
GATE = '198.18.0.1'  # The script's own address, where the git server listens.
SETTINGS = ['COMMITS', 'LIMIT', 'RAN_S', 'TIMEOUT_S', 'WAIT_S']

nodes: dict[str, 'Node'] = {}
tokens: dict[str, str] = {}  # by role
versions: dict[str, int] = {}  # how many commits each repository has
merging = threading.Lock()


def number(name: str, default: Any) -> Any:
    """Reads one of SETTINGS from the environment."""
    return type(default)(os.environ.get(name, default))


def need(ok: object, why: str) -> Any:
    if not ok:
        raise NotStaged(why)
    return ok


def say(*words: object) -> None:
    print(f'[{time.time() - BEGAN:5.0f}]', *words, flush=True)


def sh(line: str, **more: Any) -> str:
    done = subprocess.run(line, shell=True, capture_output=True, text=True, **more)
    need(done.returncode == 0, f'{line}: {done.stderr[-500:]}')
    return done.stdout.strip()


def until(test: Callable[[], Any], limit: float, every: float = 0.25) -> float | None:
    """Returns how many seconds the test took to pass, or None."""
    began = time.time()
    while not test():
        if time.time() > began + limit:
            return None
        time.sleep(every)
    return round(time.time() - began, 1) or 0.01


def thread(work: Callable[[], Any]) -> None:
    threading.Thread(target=work, daemon=True).start()


def spread(times: list[float]) -> str:
    times = sorted(times)
    return f'n={len(times)} median={times[len(times) // 2]:.1f} slowest={times[-1]:.1f}' if times else 'none'


def busy(since: tuple[int, int] | None = None) -> Any:
    """Returns the processor's counters or, given earlier ones, the share of the permitted cores that has been used since."""
    cores = {f'cpu{core}' for core in os.sched_getaffinity(0)}
    rows = [list(map(int, words[1:9])) for words in map(str.split, open('/proc/stat')) if words[0] in cores]
    total, idle = sum(map(sum, rows)), sum(row[3] + row[4] for row in rows)
    return f'{1 - (idle - since[1]) / (total - since[0]):.0%}' if since else (total, idle)


def cli(*args: str) -> tuple[int, str]:
    try:
        return rig.fw(*args, timeout=200)
    except subprocess.TimeoutExpired:
        return -1, 'timed out'


def must(*args: str) -> str:
    code, text = cli(*args)
    need(code == 0, f'{args} exited with {code}: {text[-600:]}')
    return text


def show(*args: str, lines: int = 14) -> str:
    code, text = cli(*args)
    say(f'$ fleetwave {" ".join(args)}  [exit {code}]\n    ' + '\n    '.join(line[:400] for line in text.splitlines()[:lines]))
    return text


def call(method: str, at: str, timeout: float = 10, **body: Any) -> tuple[bool, Json]:
    """Calls one controller. Returns whether that succeeded, and the answer."""
    tls = ssl.create_default_context(cafile='keys/admin/ca.pem')
    tls.load_cert_chain('keys/admin/cert.pem', 'keys/admin/key.pem')
    path = '/fleetwave.v1.' + (method if '/' in method else 'Control/' + method)
    try:
        with contextlib.closing(http.client.HTTPSConnection(nodes[at].ip, 7400, context=tls, timeout=timeout)) as link:
            link.request('POST', path, json.dumps(body), {'Content-Type': 'application/json'})
            reply = link.getresponse()
            return reply.status == 200, json.loads(reply.read())
    except (OSError, ValueError, http.client.HTTPException) as e:
        return False, {'message': repr(e)}


def named(letter: str) -> list[str]:
    return [name for name in nodes if name[0] == letter]


def ask(method: str, **body: Any) -> Json:
    """Returns the answer of the first controller that gives one."""
    for name in named('c'):
        if nodes[name].init and (reply := call(method, name, **body))[0]:
            return reply[1]
    return {}


def leader() -> str | None:
    return next((name for name in named('c') if nodes[name].init and call('Describe', name, 1)[1].get('isLeader')), None)


def get(host: str, port: int) -> tuple[int, str]:
    return rig.get(nodes[host].ip, port=port, timeout=10)[:2]


class Node:
    """A machine. Its disk is a folder, or so many megabytes of memory, or, if that number is negative, an ext4 image, which can be frozen."""

    def __init__(self, name: str, disk_mb: int = 0) -> None:
        self.name, self.ip, self.init = name, f'198.18.1.{1 + len(nodes)}', 0
        self.data = os.path.abspath(f'disks/{name}/data')
        nodes[name] = self
        os.makedirs(f'disks/{name}')
        if disk_mb < 0:
            sh(f'truncate -s {-disk_mb}M {name}.img; mkfs.ext4 -q {name}.img; mount -o loop {name}.img disks/{name}')
        elif disk_mb:
            sh(f'mount -t tmpfs -o size={disk_mb}m,mode=755 disk disks/{name}')
        sh(f'ip netns add {name}; ip link add v{name} type veth peer name eth0 netns {name}; ip link set v{name} master br0 up;'
           f'ip -n {name} addr add {self.ip}/16 dev eth0; ip -n {name} link set eth0 up; ip -n {name} link set lo up;'
           f'ip -n {name} route add default via {GATE}')

    def start(self, *args: str) -> None:
        """Boots the machine, and starts fleetwave on it."""
        self.box = subprocess.Popen(['nsenter', f'--net=/run/netns/{self.name}', 'unshare', '--mount', '--propagation', 'slave', '--pid', '--fork',
                                     '--mount-proc', 'bash', '-c', 'mount -t tmpfs -o mode=755 run /run; echo; while :; do sleep 9999 & wait; done'],
                                    stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        assert self.box.stdout
        self.box.stdout.readline()
        self.init = int(open(f'/proc/{self.box.pid}/task/{self.box.pid}/children').read())
        self.space = os.readlink(f'/proc/{self.init}/ns/pid')
        process = subprocess.Popen(['nsenter', '-t', str(self.init), '-m', '-n', '-p', f'--wdns={os.getcwd()}', BINARY, *args,
                                    '--identity', os.path.abspath(f'keys/{self.name}'), '--data', self.data],
                                   stdout=open(f'logs/{self.name}', 'a'), stderr=subprocess.STDOUT,
                                   env=os.environ | {'GOMAXPROCS': '2' if self.name[0] == 'h' else '3'})
        thread(process.wait)

    def pids(self) -> list[int]:
        def inside(pid: str) -> bool:
            try:
                return os.readlink(f'/proc/{pid}/ns/pid') == self.space
            except OSError:
                return False
        return [int(pid) for pid in os.listdir('/proc') if pid.isdigit() and inside(pid)]

    def send(self, number: int, pids: list[int]) -> None:
        for pid in pids:
            with contextlib.suppress(OSError):
                os.kill(pid, number)

    def off(self) -> None:
        init, self.init = self.init, 0
        os.kill(init, signal.SIGKILL)
        self.box.wait()

    def link(self, up: bool) -> None:
        sh(f'ip link set v{self.name} ' + ('master br0' if up else 'nomaster'))


def enrol(role: str, name: str, region: str, *flags: str, disk_mb: int = 0) -> None:
    which = {'host': ['--any-host'], 'builder': []}.get(role, ['--name', name])
    token = tokens.get(role) or sh(f'{BINARY} token create --role {role} {" ".join(which)}').split()[0]
    if role in ('host', 'builder'):
        tokens[role] = token
    node = Node(name, disk_mb)
    address = ['--advertise', f'{node.ip}:7400'] * (role != 'builder')
    node.start('agent' if role == 'host' else role, '--name', name, '--token', token, '--region', region, *flags, *address)


def fleet(hosts: int = 3, disks: dict[str, int] = {}) -> None:  # noqa: B006
    """Starts the controllers c1 to c3, the stores s0 to s2, the relays r0 to r2, the builders b0 and b1, and hosts from h0 on."""
    controllers = [Node(f'c{i}', disks.get(f'c{i}', 0)) for i in (1, 2, 3)]
    must('fleet', 'create', '--dir', 'keys', *[f'--controller={c.name}={REGIONS[i]}={c.ip}:7400' for i, c in enumerate(controllers)])
    os.environ['FLEETWAVE_IDENTITY'] = os.path.abspath('keys/admin')
    for node in controllers:
        node.start('controller', '--listen', f'{node.ip}:7400')
    need(until(leader, 60), 'no leader')
    for i in range(3):
        enrol('store', f's{i}', REGIONS[i], disk_mb=disks.get(f's{i}', 0))
    for i in range(3):
        enrol('relay', f'r{i}', REGIONS[i])
    for i in range(2):
        enrol('builder', f'b{i}', 'east', '--trust-committers', disk_mb=disks.get(f'b{i}', 0))
    for i in range(hosts):
        enrol('host', f'h{i}', REGIONS[i % 3], '--rack', f'k{i // 3 % 2}', '--label', f'pool=p{i}', '--trust-programs', disk_mb=disks.get(f'h{i}', 0))
    need(until(lambda: call('Describe', leader() or 'c1')[1].get('presentHostCount') == hosts, 40), 'hosts did not join')


def merge(name: str, files: Json = {}) -> str:  # noqa: B006
    """Adds a commit that writes these files, or deletes those that are None, and one file of its own. Returns its id."""
    with merging:
        version = versions[name] = versions[name] + 1
        for _ in range(20):  # The fleet may push a revert meanwhile.
            old = sh(f'git -C git/{name} rev-parse -q --verify main || true')
            text = f'commit refs/incoming\ncommitter dev <dev@example.com> {int(time.time())} +0000\ndata <<E\nchange {version}\nE\n'
            text += f'from {old}\n' * bool(old)
            for path, content in ({f'changes/{version // 100}/{version}': version} | files).items():
                text += f'D {path}\n' if content is None else f'M 644 inline {path}\ndata <<E\n{content}\nE\n'
            sh(f'git -C git/{name} fast-import --quiet --force', input=text)
            new = sh(f'git -C git/{name} rev-parse refs/incoming')
            if rig.run('git', '-C', f'git/{name}', 'update-ref', 'refs/heads/main', new, old)[0] == 0:
                return new
    raise NotStaged('the branch keeps moving')


def build(kb: int = 200, more: str = '') -> str:
    """Returns a build command whose output has the program, a version that depends on every commit, and so many kilobytes of noise."""
    return ('mkdir out; cp /mnt/prog out; find changes -type f | sort | sha256sum | cut -c1-12 >out/version; '
            f'head -c {kb}000 /mnt/noise >out/payload; cat out/version >>out/payload; out/prog out/payload >out/sum; '
            f'if [ -f bad ]; then cp bad out; fi; {more}').rstrip('; ')


def service(name: str, port: int, source: Json = {}) -> None:  # noqa: B006
    """Makes a repository with one commit, and applies a service that follows it."""
    sh(f'git init -q --bare -b main git/{name}; git -C git/{name} config gc.auto 0; git -C git/{name} config daemon.receivepack true')
    versions[name] = 0
    merge(name)
    rig.write(f'{name}.yaml', json.dumps({
        'name': name, 'rollout': {'waves': [34, 100], 'bake': '1s'},
        'run': {'command': ['./prog'], 'listen': f':{port}', 'drain': '6s', 'env': {'STARTS': os.path.abspath('starts.jsonl')},
                'health': {'http': '/healthz', 'start_timeout': '10s'}},
        'source': {'repository': f'git://{GATE}/{name}', 'build': build(), 'output': 'out'} | source}))
    must('apply', f'{name}.yaml')


def tip(name: str) -> str:
    return sh(f'git -C git/{name} rev-parse main')


def stage(name: str, commit: str) -> str | None:
    return ask('GetCommit', commit=commit, service=name).get('stage')


def live(name: str, commit: str, limit: float = 90) -> float | None:
    return until(lambda: stage(name, commit) == 'live', limit, 0.3)


def stream(name: str, count: int, gap: float, limit: float = 120) -> list[float]:
    """Merges commits at a steady rate, and returns the seconds that each took to be live. One that is not live in time counts as the limit."""
    merged: list[tuple[str, float]] = []
    took: list[float] = []

    def author() -> None:
        for _ in range(count):
            merged.append((merge(name), time.time()))
            time.sleep(gap)
    thread(author)
    while len(took) < count:
        until(lambda: len(merged) > len(took), 60, 0.05)
        commit, at = merged[len(took)]
        live(name, commit, at + limit - time.time())
        took.append(min(limit, time.time() - at))
    return took


def main(scenario: Callable[[], Any]) -> None:
    """Is rig.main, with a bridge for the nodes, a git server, and the program in /mnt."""
    def prepared() -> Any:
        program = os.path.join(os.path.dirname(__file__), 'stress.c')
        sh(f'''set -e; mount --make-rshared /; mount -t tmpfs -o ro none /sys/fs/cgroup
            mkdir logs git; touch starts.jsonl; chmod 666 starts.jsonl
            mount -t tmpfs -o mode=755 tools /mnt; cc -O2 -o /mnt/prog {program}; head -c 50000000 /dev/urandom >/mnt/noise
            ip link add br0 address 02:00:00:00:00:01 type bridge; ip addr add {GATE}/16 dev br0; ip link set br0 up''')
        subprocess.Popen(['git', 'daemon', '--export-all', '--max-connections=0', f'--listen={GATE}', '--base-path=' + os.path.abspath('git')],
                         stderr=subprocess.DEVNULL)
        return scenario()
    rig.PASSED_ON += SETTINGS
    rig.main(prepared)
