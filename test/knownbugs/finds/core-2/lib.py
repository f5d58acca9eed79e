"""What the scripts of this folder share, beyond ../rig.py. They use the machines and faults of the product's test/check/fleet, so they need cc and nft."""
import contextlib, glob, os, signal, sys  # noqa: F401

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *

CHECK = os.path.join(os.path.dirname(BINARY or '.'), '..', 'test', 'check', 'fleet')
if not os.path.isdir(CHECK):
    print(f'run as root: {sys.argv[0]} CHECKOUT/bin/fleetwave')
    sys.exit(2)
sys.path.insert(0, CHECK)
import fleet, machines
from machines import PORT, background  # noqa: F401

BEGAN = time.time()


def say(*words):
    print(f'[{time.time() - BEGAN:5.1f}]', *words)


class Fleet(fleet.Fleet):
    """Each node is a process with a network namespace of its own. A power cut also erases what a controller keeps in memory."""

    def _watch(self, controller):
        pass

    def fact(self, promise, holds, what, conflict=None):
        need(holds, what)
        return holds

    def environment(self, name):
        if name[0] != 'c':
            return super().environment(name)
        os.makedirs(f'/run/{name}', exist_ok=True)
        return super().environment(name) | {'RUNTIME_DIRECTORY': f'/run/{name}'}

    def power_off(self, *names):
        super().power_off(*names)
        for name in names:
            shutil.rmtree(f'/run/{name}', ignore_errors=True)

    def fault(self, what, *names):
        say(f'{what}: {" ".join(names)}')

    def load(self):
        pass

    def fw(self, *args, lines=12, timeout=100, identity='keys/admin', at=None):
        """Runs the command line, on the operator's machine or on a node's, and prints its last lines. After the timeout the code is None."""
        try:
            code, text = run(*['nsenter', f'--net=/run/netns/{at}'] * bool(at), BINARY, *args, '--identity', identity, timeout=timeout)
        except subprocess.TimeoutExpired as late:
            code, text = None, (late.stdout or b'').decode(errors='replace')
        if lines:
            say(f'$ fleetwave {" ".join(args)}    [exit {code}]\n' + textwrap.indent('\n'.join(text.splitlines()[-lines:]), ' ' * 12))
        return code, text

    def do(self, *args, **more):
        code, text = self.fw(*args, **more)
        need(code == 0, f'`{" ".join(args)}` exited with {code}: {text[-300:]}')
        return text

    def serves(self, host):
        """Returns the version that answers a host's clients, or None."""
        status, text, _ = get(self.ip[host], '/question')
        return text if status == 200 else None

    def served(self):
        return {host: self.serves(host) for host in self.hosts}

    def all_serve(self, version, seconds=30):
        return until(lambda: set(self.served().values()) == {version}, seconds)

    def roles(self):
        """Returns the leader, and then the other controllers."""
        leader = self.the_leader()
        return [leader] + [c for c in self.controllers if c != leader]

    def add_controller(self, name, start=True, port=PORT):
        self.do('controllers', 'add', f'{name}={self.region[name]}={self.ip[name]}:{port}', '--from', f'keys/{self.the_leader()}', '--dir', f'keys/{name}', lines=1)
        self.args[name] = ['controller']
        self.controllers.append(name)
        if start:
            self.start(name)

    def clock(self, name, seconds):
        """Puts a node's wall clock wrong."""
        say(f'the clock of {name} is out by {seconds:+.0f} s')
        write(f'clocks/{name}', f'{seconds:.0f}s')

    def outcome(self, rollout, seconds):
        """Waits for a rollout's ending, and returns its outcome and its reason, or None."""
        ending = until(lambda: self.rollout(rollout).get('ending'), seconds)
        say(f'rollout {rollout["id"]}:', ending and (ending['outcome'], ending.get('reason')))
        return ending and (ending['outcome'], ending.get('reason'))


def play(scenario, kind=Fleet, **size):
    """Runs scenario(fleet) as rig.main does. `--keep FOLDER` after the binary's path saves the nodes' logs."""
    def in_child():
        os.environ['CGROUP_PREFIX'] = sys.argv[-1]
        if group := machines.cgroup('programs'):
            write(f'{group}/cgroup.procs', '0')
        os.mkdir('tools')
        machines.sh(f"cc -pthread -o prog '{CHECK}/prog.c' -ldl && cc -o wire '{CHECK}/wire.c' && cc -o hang '{CHECK}/hang.c' &&"
                    'cc -shared -o libsite.so -x c /dev/null', cwd='tools')
        return scenario(kind(BINARY, os.path.abspath('tools'), **{'hosts': 2, **size}))

    def reap():  # The first process of the namespace has to collect the orphans.
        if not (child := os.fork()):
            code = 2
            try:
                code = 11 if in_child() else 10
            except NotStaged as why:
                print('not staged:', why)
            except BaseException:
                traceback.print_exc()
            os._exit(code)
        while (ended := os.wait())[0] != child:
            pass
        if '--keep' in sys.argv:
            shutil.copytree('logs', sys.argv[sys.argv.index('--keep') + 1], dirs_exist_ok=True)
        need(os.waitstatus_to_exitcode(ended[1]) in (10, 11), 'see above')
        return os.waitstatus_to_exitcode(ended[1]) == 11

    if os.getpid() != 1:
        sys.argv.append(f'fleet-core-{os.getpid()}-')
    try:
        main(reap)
    finally:
        machines.remove_cgroups(sys.argv[-1])


def restore_backup(f):
    """Loses the data of all controllers, and restores the file `fleet.backup` on the first."""
    f.power_off(*f.controllers)
    for c in f.controllers:
        f.wipe(c)
    f.start(*f.controllers)
    time.sleep(4)
    f.do('restore', 'c1', '--reason', 'fire', '--accept-data-loss', '--backup', 'fleet.backup', lines=1)
    need(until(lambda: f.fw('history', lines=0)[0] == 0, 60), 'no leader after the restore')
    time.sleep(5)
