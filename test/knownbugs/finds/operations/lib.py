"""What the scripts of this folder share, beyond ../rig.py."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *
import contextlib, rig, signal

REGIONS = ['us-east', 'eu-west', 'ap-south']
ADDRESSES = ['127.74.0.11', '127.74.0.12', '127.74.0.13']
AGENTS = [f'{region}-1' for region in REGIONS]
CONTROLLERS = [f'controller-{region}' for region in REGIONS]
RELAYS = [f'relay-{region}' for region in REGIONS]
STORES = [f'store-{region}' for region in REGIONS[:2]]
TWO_STAGES = 'stages: [{name: first, hosts: {region: us-east}}, {name: rest, approval: true}]'
commands = {}  # How each node was started.


def fleet(binary=BINARY):
    """Starts a fleet with one host in each region, and notes how to start each node again."""
    use(binary)
    start_fleet()
    os.mkdir('/run/flags')
    for args in processes('--metrics-listen').values():
        commands.setdefault(os.path.basename(args[args.index('--identity') + 1]), args[1:])


def use(binary):
    """Chooses the command line's version."""
    rig.BINARY = binary


def pids(node):
    return [pid for pid, args in processes(os.path.abspath(f'fleet/identities/{node}')).items() if '--metrics-listen' in args]


def has_ended(pid):
    """Is true once the last thread has gone, and so the ports are free."""
    try:
        return len(os.listdir(f'/proc/{pid}/task')) == 1 and 'zombie' in open(f'/proc/{pid}/status').read()
    except OSError:
        return True


def stop(*nodes):
    running = [pid for node in nodes for pid in pids(node)]
    for pid in running:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
    need(until(lambda: all(map(has_ended, running)), 60), f'{nodes} did not stop')


def start(*nodes, binary=BINARY):
    for node in nodes:
        lacking = binary == BINARY and node in AGENTS and '--trust-programs' not in commands[node]
        subprocess.Popen([binary, *commands[node], *['--trust-programs'] * lacking], stdout=open(f'fleet/logs/{node}.log', 'a'), stderr=subprocess.STDOUT)


def lose(*nodes):
    """Stops nodes, and empties their data folders."""
    stop(*nodes)
    for node in nodes:
        shutil.rmtree(f'fleet/data/{node}')


def backup():
    must_fw('backup', 'fleet.backup')


def start_empty(*controllers, binary=BINARY):
    """Starts controllers, and leaves relays and stores the time to greet them."""
    start(*controllers, binary=binary)
    for name in controllers:
        address, port = commands[name][commands[name].index('--metrics-listen') + 1].split(':')
        need(until(lambda: get(address, '/healthz', port=int(port))[0], 60), f'{name} did not start')  # noqa: B023
    time.sleep(4)


def order_restore(*flags):
    return fw('restore', CONTROLLERS[0], '--reason', 'fire', '--accept-data-loss', '--backup', 'fleet.backup', *flags)


def restore(lost=True, controllers=CONTROLLERS, flags=()):
    """Loses the data of all controllers, and restores the backup as the manual says."""
    if lost:
        lose(*CONTROLLERS)
    start_empty(*controllers)
    code, text = order_restore(*flags)
    need(code == 0, 'restore: ' + text)
    need(until(lambda: fw('history')[0] == 0, 60), 'no leader after the restore')
    time.sleep(5)  # Relays and stores connect.


def old_fleet():
    """Starts a fleet of the previous release."""
    need(os.environ.get('PREVIOUS'), 'set PREVIOUS to the binary of 0.2.0')
    fleet(os.environ['PREVIOUS'])


def upgrade_servers():
    """Takes the changelog's steps for the servers and the command line."""
    stop(*CONTROLLERS), start(*CONTROLLERS), use(BINARY)
    need(until(lambda: fw('history')[0] == 0, 60), 'no leader after the upgrade')
    for node in STORES + RELAYS:
        stop(node), start(node)
    time.sleep(3)


def rotate_and_retire():
    must_fw('keys', 'rotate')
    need(until(lambda: fw('keys', 'retire')[0] == 0 or time.sleep(1), 60), 'the keys could not be retired')


def service(env='', more='', run_more='', bake='0s', name='web', port=8080):
    return (f'name: {name}\nrun: {{command: {PYTHON} -S app.py, listen: ":{port}", drain: 1s, health: {{http: /up, start_timeout: 15s}}, '
            f'env: {{{env}}}{run_more}}}\nrollout: {{waves: [100], bake: {bake}}}\n{more}\n')


def build(version, before='', handle=''):
    """Writes a program that answers with its version and the variables A, B and PW, such as `b1 A=1 PW=old`."""
    web(version, version, before=before, handle=textwrap.dedent(handle) + '\nif self.path == "/pid": return self.say(200, str(os.getpid()))\n'
        'return self.say(200, " ".join([version] + [k + "=" + os.environ[k] for k in ("A", "B", "PW") if k in os.environ]))')
    return version


def ship(version, *flags, name='web', **program):
    if not os.path.exists(version):
        build(version, **program)
    return must_fw('ship', version, '-s', name, *flags)


def secret(value, *flags, name='PW'):
    return must_fw('secret', 'set', 'web', name, *flags, input=value)


def served(port=8080):
    return [text if status == 200 else 'NOTHING' for status, text, _ in (get(address, port=port) for address in ADDRESSES)]


def tell(when, port=8080):
    now = served(port)
    print(f'{when}: {now}')
    return now


def history(name='web'):
    """Returns the rollouts, newest first."""
    lines = [json.loads(line) for line in must_fw('history', name, '--json').splitlines()]
    return [r for line in lines for r in line.get('rollouts', [line]) if 'id' in r]


def idle(name='web'):
    return all('ending' in r for r in history(name))


def expect(*wanted, ended=True, port=8080):
    """Waits until the hosts serve this: one text for all, or one for each."""
    wanted = list(wanted) * (3 // len(wanted))
    need(until(lambda: served(port) == wanted and (not ended or idle()), 60), f'expected {wanted}, and got {served(port)}')


def settle(seconds=8):
    """Leaves time for waiting settings to roll out by themselves."""
    time.sleep(seconds)
    need(until(idle, 90), 'a rollout does not end')


def ever(word, seconds, port=8080):
    """Reports whether some host's answer has the word within that time."""
    return bool(until(lambda: any(word in text.split() for text in served(port)) or time.sleep(0.2), seconds))


def leader():
    rows = json.loads(must_fw('controllers', '--json'))['controllers']
    return next((row['name'] for row in rows if row['state'] == 'leads'), None)


def flag(node, name):
    return commands[node][commands[node].index(name) + 1]


def monitor(node, path='/healthz'):
    address, port = flag(node, '--metrics-listen').split(':')
    return get(address, path, port=int(port))[:2]


def token(*flags):
    return json.loads(must_fw('token', 'create', '--json', *flags))['token']


def operator(name, role='admin'):
    """Enrols an operator, and returns the flags that use its key."""
    must_fw('login', name, '--token', token('--role', role, '--name', name), '--identity', f'keys/{name}')
    return '--identity', f'keys/{name}'


def define(name, role, address, *flags):
    """Notes how to start a further node."""
    commands[name] = [role, '--identity', os.path.abspath(f'fleet/identities/{name}'), '--data', os.path.abspath(f'fleet/data/{name}'),
                      '--listen', f'{address}:7400', '--metrics-listen', f'{address}:9400', *flags]


def add_controller(name, address, source=CONTROLLERS[0]):
    must_fw('controllers', 'add', f'{name}=us-east={address}:7400', '--from', f'fleet/identities/{source}', '--dir', f'fleet/identities/{name}')
    define(name, 'controller', address), start(name)


def enrol(node, *token_flags):
    """Empties a stopped node's identity folder, and enrols it with a token for its name."""
    shutil.rmtree(f'fleet/identities/{node}', ignore_errors=True)
    must_fw(*commands[node], '--enrol-only', '--token', token('--role', commands[node][0], '--name', node, *token_flags))


def reboot(host):
    stop(host), must_fw('drain', '--data', flag(host, '--data')), start(host)


def findings(*flags):
    """Returns what `doctor` warns of, or calls a problem."""
    line = next((line for line in fw('doctor', '--json', *flags)[1].splitlines() if '"findings"' in line), None)
    need(line, '`doctor` gave no findings')
    return [f for f in json.loads(line)['findings'] if f['level'] in ('warning', 'PROBLEM')]


def upgrade_agents():
    must_fw('upgrade', BINARY, '--waves', '100', '--bake', '1s')
