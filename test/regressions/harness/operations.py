"""An operator's work on a fleet with one host in each of three regions: restarts, lost disks, restores, upgrades, keys and secrets."""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import textwrap
import time
from collections.abc import Sequence
from typing import Any

from harness import rig
from harness.rig import BINARY, Json, PYTHON, RELEASED, fw, get, must, must_fw, need, private_etc, processes, start_fleet, until, web

REGIONS = ['us-east', 'eu-west', 'ap-south']
ADDRESSES = ['127.74.0.11', '127.74.0.12', '127.74.0.13']
AGENTS = [f'{region}-1' for region in REGIONS]
CONTROLLERS = [f'controller-{region}' for region in REGIONS]
RELAYS = [f'relay-{region}' for region in REGIONS]
STORES = [f'store-{region}' for region in REGIONS[:2]]
TWO_STAGES = 'stages: [{name: first, hosts: {region: us-east}}, {name: rest, approval: true}]'
commands: dict[str, list[str]] = {}  # How each node was started.


def fleet(binary: str = BINARY) -> None:
    """Starts a fleet with one host in each region, and notes how to start each node again."""
    use(binary)
    start_fleet()
    os.mkdir('/run/flags')
    for args in processes('--metrics-listen').values():
        commands.setdefault(os.path.basename(args[args.index('--identity') + 1]), args[1:])


def use(binary: str) -> None:
    """Chooses the command line's version."""
    rig.BINARY = binary


def pids(node: str) -> list[int]:
    return [pid for pid, args in processes(os.path.abspath(f'fleet/identities/{node}')).items() if '--metrics-listen' in args]


def has_ended(pid: int) -> bool:
    """Is true once the last thread has gone, and so the ports are free."""
    try:
        return len(os.listdir(f'/proc/{pid}/task')) == 1 and 'zombie' in open(f'/proc/{pid}/status').read()
    except OSError:
        return True


def stop(*nodes: str) -> None:
    running = [pid for node in nodes for pid in pids(node)]
    for pid in running:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
    need(until(lambda: all(map(has_ended, running)), 60), f'{nodes} did not stop')


def start(*nodes: str, binary: str = BINARY) -> None:
    for node in nodes:
        lacking = binary == BINARY and node in AGENTS and '--trust-programs' not in commands[node]
        subprocess.Popen([binary, *commands[node], *['--trust-programs'] * lacking], stdout=open(f'fleet/logs/{node}.log', 'a'), stderr=subprocess.STDOUT)


def lose(*nodes: str) -> None:
    """Stops nodes, and empties their data folders."""
    stop(*nodes)
    for node in nodes:
        shutil.rmtree(f'fleet/data/{node}')


def backup() -> None:
    must_fw('backup', 'fleet.backup')


def start_empty(*controllers: str, binary: str = BINARY) -> None:
    """Starts controllers, and leaves relays and stores the time to greet them."""
    start(*controllers, binary=binary)
    for name in controllers:
        address, port = commands[name][commands[name].index('--metrics-listen') + 1].split(':')
        need(until(lambda: get(address, '/healthz', port=int(port))[0], 60), f'{name} did not start')  # noqa: B023
    time.sleep(4)


def order_restore(*flags: str) -> tuple[int, str]:
    return fw('restore', CONTROLLERS[0], '--reason', 'fire', '--accept-data-loss', '--backup', 'fleet.backup', *flags)


def restore(lost: bool = True, controllers: Sequence[str] = CONTROLLERS, flags: Sequence[str] = ()) -> None:
    """Loses the data of all controllers, and restores the backup as the manual says."""
    if lost:
        lose(*CONTROLLERS)
    start_empty(*controllers)
    code, text = order_restore(*flags)
    need(code == 0, 'restore: ' + text)
    need(until(lambda: fw('history')[0] == 0, 60), 'no leader after the restore')
    time.sleep(5)  # Relays and stores connect.


def upgrade_servers() -> None:
    """Takes the changelog's steps for the servers and the command line."""
    stop(*CONTROLLERS)
    start(*CONTROLLERS)
    use(BINARY)
    need(until(lambda: fw('history')[0] == 0, 60), 'no leader after the upgrade')
    for node in STORES + RELAYS:
        stop(node)
        start(node)
    time.sleep(3)


def rotate_and_retire() -> None:
    must_fw('keys', 'rotate')
    need(until(lambda: fw('keys', 'retire')[0] == 0, 60, every=1), 'the keys could not be retired')


def service(env: str = '', more: str = '', run_more: str = '', bake: str = '0s', name: str = 'web', port: int = 8080) -> str:
    return (f'name: {name}\nrun: {{command: {PYTHON} -S app.py, listen: ":{port}", drain: 1s, health: {{http: /up, start_timeout: 15s}}, '
            f'env: {{{env}}}{run_more}}}\nrollout: {{waves: [100], bake: {bake}}}\n{more}\n')


def build(version: str, before: str = '', handle: str = '') -> str:
    """Writes a program that answers with its version and the variables A, B and PW, such as `b1 A=1 PW=old`."""
    web(version, version, before=before, handle=textwrap.dedent(handle) + '\nif self.path == "/pid": return self.say(200, str(os.getpid()))\n'
        'return self.say(200, " ".join([version] + [k + "=" + os.environ[k] for k in ("A", "B", "PW") if k in os.environ]))')
    return version


def ship(version: str, *flags: str, name: str = 'web', **program: Any) -> str:
    if not os.path.exists(version):
        build(version, **program)
    return must_fw('ship', version, '-s', name, *flags)


def secret(value: str, *flags: str, name: str = 'PW') -> str:
    return must_fw('secret', 'set', 'web', name, *flags, input=value)


def served(port: int = 8080) -> list[str]:
    return [text if status == 200 else 'NOTHING' for status, text, _ in (get(address, port=port) for address in ADDRESSES)]


def tell(when: str, port: int = 8080) -> list[str]:
    now = served(port)
    print(f'{when}: {now}')
    return now


def history(name: str = 'web') -> list[Json]:
    """Returns the rollouts, newest first."""
    lines = [json.loads(line) for line in must_fw('history', name, '--json').splitlines()]
    return [r for line in lines for r in line.get('rollouts', [line]) if 'id' in r]


def idle(name: str = 'web') -> bool:
    return all('ending' in r for r in history(name))


def expect(*wanted: str, ended: bool = True, port: int = 8080) -> None:
    """Waits until the hosts serve this: one text for all, or one for each."""
    each = list(wanted) * (3 // len(wanted))
    need(until(lambda: served(port) == each and (not ended or idle()), 60), f'expected {each}, and got {served(port)}')


def settle(seconds: float = 8) -> None:
    """Leaves time for waiting settings to roll out by themselves."""
    time.sleep(seconds)
    need(until(idle, 90), 'a rollout does not end')


def ever(word: str, seconds: float, port: int = 8080) -> bool:
    """Reports whether some host's answer has the word within that time."""
    return bool(until(lambda: any(word in text.split() for text in served(port)), seconds, every=0.2))


def leader() -> str | None:
    rows = json.loads(must_fw('controllers', '--json'))['controllers']
    return next((row['name'] for row in rows if row['state'] == 'leads'), None)


def flag(node: str, name: str) -> str:
    return commands[node][commands[node].index(name) + 1]


def monitor(node: str, path: str = '/healthz') -> tuple[int, str]:
    address, port = flag(node, '--metrics-listen').split(':')
    return get(address, path, port=int(port))[:2]


def token(*flags: str) -> str:
    return json.loads(must_fw('token', 'create', '--json', *flags))['token']


def operator(name: str, role: str = 'admin') -> tuple[str, str]:
    """Enrols an operator, and returns the flags that use its key."""
    must_fw('login', name, '--token', token('--role', role, '--name', name), '--identity', f'keys/{name}')
    return '--identity', f'keys/{name}'


def define(name: str, role: str, address: str, *flags: str) -> None:
    """Notes how to start a further node."""
    commands[name] = [role, '--identity', os.path.abspath(f'fleet/identities/{name}'), '--data', os.path.abspath(f'fleet/data/{name}'),
                      '--listen', f'{address}:7400', '--metrics-listen', f'{address}:9400', *flags]


def add_controller(name: str, address: str, source: str = CONTROLLERS[0]) -> None:
    must_fw('controllers', 'add', f'{name}=us-east={address}:7400', '--from', f'fleet/identities/{source}', '--dir', f'fleet/identities/{name}')
    define(name, 'controller', address)
    start(name)


def enrol(node: str, *token_flags: str) -> None:
    """Empties a stopped node's identity folder, and enrols it with a token for its name."""
    shutil.rmtree(f'fleet/identities/{node}', ignore_errors=True)
    must_fw(*commands[node], '--enrol-only', '--token', token('--role', commands[node][0], '--name', node, *token_flags))


def reboot(host: str) -> None:
    stop(host)
    must_fw('drain', '--data', flag(host, '--data'))
    start(host)


def findings(*flags: str) -> list[Json]:
    """Returns what `doctor` warns of, or calls a problem."""
    line = next((line for line in fw('doctor', '--json', *flags)[1].splitlines() if '"findings"' in line), '')
    need(line, '`doctor` gave no findings')
    return [f for f in json.loads(line)['findings'] if f['level'] in ('warning', 'PROBLEM')]


def upgrade_agents() -> None:
    must_fw('upgrade', BINARY, '--waves', '100', '--bake', '1s')


def released_fleet() -> str:
    """Starts a fleet of the last release, whose binary is $RELEASED."""
    old = RELEASED
    need(old, 'set RELEASED to the binary of the last release')
    fleet(old)
    return old


def healthy(node: str) -> None:
    need(until(lambda: monitor(node)[0] == 200, 60), f'{node} is not healthy: {monitor(node)}')


def upgrade_in_turn() -> None:
    for node in CONTROLLERS + STORES + RELAYS:
        stop(node)
        start(node)
        healthy(node)
    use(BINARY)


def ledger(variable: str) -> str:
    """Code for a program that syncs each /put/WORD to a file under $variable, and lists them at /all."""
    return f'''
        file = os.environ["{variable}"] + "/ledger"
        if self.path.startswith("/put/"):
            with open(file, "a") as f: f.write(self.path[5:] + " "); f.flush(); os.fsync(f.fileno())
            return self.say(200, "saved")
        if self.path == "/all": return self.say(200, open(file).read() if os.path.exists(file) else "")
        if self.path == "/file": return self.say(200, os.path.realpath(file))
    '''


def put(word: str, host: int = 0, port: int = 8080) -> None:
    need(until(lambda: get(ADDRESSES[host], '/put/' + word, port=port)[1] == 'saved', 60), f'{word} was not saved')


def words(when: str, host: int = 0, port: int = 8080) -> list[str] | None:
    until(lambda: get(ADDRESSES[host], '/all', port=port)[0] == 200, 40)
    status, text, _ = get(ADDRESSES[host], '/all', port=port)
    print(f'{when}: {text!r} in', get(ADDRESSES[host], '/file', port=port)[1].replace(os.getcwd(), '.'))
    return text.split() if status == 200 else None


def store(version: str, file: str = 'os.environ["HOME"] + "/ledger"', seconds: float = 3) -> str:
    """Writes a program that makes its file as it starts, keeps each /put/WORD in memory, and saves them as it stops, as Redis does."""
    return build(version, before=f'''
        file = {file}
        os.makedirs(os.path.dirname(file), exist_ok=True)
        if not os.path.exists(file): open(file, "w").write("begun")
        kept = open(file).read().split()
        def save(*_):
            signal.signal(15, signal.SIG_IGN); time.sleep({seconds})
            with open(file, "w") as f: f.write(" ".join(kept))
            os._exit(0)
        signal.signal(15, save)
    ''', handle='''
        if self.path.startswith("/put/"): kept.append(self.path[5:]); return self.say(200, "saved")
        if self.path == "/all": return self.say(200, " ".join(kept))
        if self.path == "/file": return self.say(200, os.path.realpath(file))
    ''')


def patient(**keys: Any) -> str:
    """Is service(), without a stated drain."""
    return service(**keys).replace('drain: 1s, ', '')


def lacks(word: str, when: str) -> bool:
    found = words(when)
    need(found is not None, 'the program does not serve')
    return word not in (found or [])


def add_user(name: str) -> None:
    private_etc()
    os.mkdir(name + '-home')
    must('useradd', '-M', '-d', os.path.abspath(name + '-home'), name)
    must('chown', name, name + '-home')


def shut_down(host: str) -> None:
    stop(host)
    must_fw('drain', '--data', flag(host, '--data'))


ONE_HOST = 'hosts: {region: us-east}'
ON_DB, ON_DB2 = ', data: db, replace: stop-first', ', data: db2, replace: stop-first'
BUILD = 'mkdir out; cp app.py version out/'


def source(origin: str, **keys: Any) -> str:
    return 'source: ' + json.dumps({'repository': origin, **keys})
