"""The fleet of test/check/fleet, in which each node has a network namespace, a disk and a clock that can fail. It needs cc and nft."""
import contextlib
import os
import shutil
import subprocess
import sys
import textwrap
import time
from collections.abc import Callable, Iterator
from typing import Any

from harness.rig import BINARY, Json, SOURCE, get, main, must, need, reaping, run, until, write

CHECK = os.path.join(SOURCE, 'test', 'check', 'fleet')
sys.path[:0] = [CHECK, os.path.dirname(CHECK)]
import fleet  # type: ignore[import-not-found]  # noqa: E402
import machines  # type: ignore[import-not-found]  # noqa: E402
from machines import PORT, background, now  # noqa: E402, F401

BEGAN = time.time()


def say(*words: object) -> None:
    print(f'[{time.time() - BEGAN:5.1f}]', *words)


class Fleet(fleet.Fleet):
    """Each node is a process with a network namespace of its own. A power cut also erases what a controller keeps in memory."""

    def _watch(self, controller: str) -> None:
        pass

    def fact(self, promise: str, holds: object, what: str, conflict: Any = None) -> object:
        need(holds, what)
        return holds

    def environment(self, name: str) -> dict[str, str]:
        if name[0] != 'c':
            return super().environment(name)
        os.makedirs(f'/run/{name}', exist_ok=True)
        return super().environment(name) | {'RUNTIME_DIRECTORY': f'/run/{name}'}

    def power_off(self, *names: str) -> None:
        super().power_off(*names)
        for name in names:
            shutil.rmtree(f'/run/{name}', ignore_errors=True)

    def fault(self, what: str, *names: str) -> None:
        say(f'{what}: {" ".join(names)}')

    def load(self) -> None:
        pass

    def fw(self, *args: str, lines: int = 12, timeout: float = 100, identity: str = 'keys/admin', at: str | None = None) -> tuple[int | None, str]:
        """Runs the command line, on the operator's machine or on a node's, and prints its last lines. After the timeout the code is None."""
        try:
            code, text = run(*['nsenter', f'--net=/run/netns/{at}'] * bool(at), BINARY, *args, '--identity', identity, timeout=timeout)
        except subprocess.TimeoutExpired as late:
            code, text = None, (late.stdout or b'').decode(errors='replace')
        if lines:
            say(f'$ fleetwave {" ".join(args)}    [exit {code}]\n' + textwrap.indent('\n'.join(text.splitlines()[-lines:]), ' ' * 12))
        return code, text

    def do(self, *args: str, **more: Any) -> str:
        code, text = self.fw(*args, **more)
        need(code == 0, f'`{" ".join(args)}` exited with {code}: {text[-300:]}')
        return text

    def serves(self, host: str) -> str | None:
        """Returns the version that answers a host's clients, or None."""
        status, text, _ = get(self.ip[host], '/question')
        return text if status == 200 else None

    def served(self) -> dict[str, str | None]:
        return {host: self.serves(host) for host in self.hosts}

    def all_serve(self, version: str, seconds: float = 30) -> Any:
        return until(lambda: set(self.served().values()) == {version}, seconds)

    def roles(self) -> list[str]:
        """Returns the leader, and then the other controllers."""
        leader = self.the_leader()
        return [leader] + [c for c in self.controllers if c != leader]

    def add_controller(self, name: str, start: bool = True, port: int = PORT) -> None:
        self.do('controllers', 'add', f'{name}={self.region[name]}={self.ip[name]}:{port}', '--from', f'keys/{self.the_leader()}', '--dir', f'keys/{name}', lines=1)
        self.args[name] = ['controller']
        self.controllers.append(name)
        if start:
            self.start(name)

    def clock(self, name: str, seconds: float) -> None:
        """Puts a node's wall clock wrong."""
        say(f'the clock of {name} is out by {seconds:+.0f} s')
        write(f'clocks/{name}', f'{seconds:.0f}s')

    def outcome(self, rollout: Json, seconds: float) -> Any:
        """Waits for a rollout's ending, and returns its outcome and its reason, or None."""
        ending = until(lambda: self.rollout(rollout).get('ending'), seconds)
        say(f'rollout {rollout["id"]}:', ending and (ending['outcome'], ending.get('reason')))
        return ending and (ending['outcome'], ending.get('reason'))


def play(scenario: Callable[[Any], Any], kind: Callable[..., Any] = Fleet, **size: Any) -> None:
    """Runs scenario(fleet) as rig.main does. `--keep FOLDER` after the binary's path saves the nodes' logs."""
    def in_child() -> Any:
        os.environ['CGROUP_PREFIX'] = sys.argv[-1]
        if group := machines.cgroup('programs'):
            write(f'{group}/cgroup.procs', '0')
        os.mkdir('tools')
        machines.sh(f"cc -pthread -o prog '{CHECK}/prog.c' -ldl && cc -o wire '{CHECK}/wire.c' && cc -o hang '{CHECK}/hang.c' &&"
                    'cc -shared -o libsite.so -x c /dev/null', cwd='tools')
        return scenario(kind(BINARY, os.path.abspath('tools'), **{'hosts': 2, **size}))

    def reap() -> bool:
        try:
            return reaping(in_child)
        finally:
            if '--keep' in sys.argv:
                shutil.copytree('logs', sys.argv[sys.argv.index('--keep') + 1], dirs_exist_ok=True)

    if os.getpid() != 1:
        sys.argv.append(f'fleet-core-{os.getpid()}-')
    try:
        main(reap)
    finally:
        machines.remove_cgroups(sys.argv[-1])


def restore_backup(f: Fleet) -> None:
    """Loses the data of all controllers, and restores the file `fleet.backup` on the first."""
    f.power_off(*f.controllers)
    for c in f.controllers:
        f.wipe(c)
    f.start(*f.controllers)
    time.sleep(4)
    f.do('restore', 'c1', '--reason', 'fire', '--accept-data-loss', '--backup', 'fleet.backup', lines=1)
    need(until(lambda: f.fw('history', lines=0)[0] == 0, 60), 'no leader after the restore')
    time.sleep(5)


@contextlib.contextmanager
def frozen_disk(f: Fleet, name: str) -> Iterator[None]:
    f.fault('hung disk', name)
    must('fsfreeze', '-f', f.data(name))
    try:
        yield
    finally:
        must('fsfreeze', '-u', f.data(name))


@contextlib.contextmanager
def full_disk(f: Fleet, name: str) -> Iterator[None]:
    f.fault('full disk', name)
    room = os.statvfs(folder := f.data(name))
    run('fallocate', '-l', str(room.f_bavail * room.f_bsize - 4096 * 20), f'{folder}/filler')
    run('dd', 'if=/dev/zero', f'of={folder}/rest', 'bs=4k', 'count=9000')
    try:
        yield
    finally:
        run('rm', '-f', f'{folder}/filler', f'{folder}/rest')


@contextlib.contextmanager
def read_only_disk(f: Fleet, name: str) -> Iterator[None]:
    f.break_disk(name)
    try:
        yield
    finally:
        with f.span('off', hosts=[name]):
            f.reboot(name)


DISK_FAULTS = {'frozen_disk': frozen_disk, 'full_disk': full_disk, 'read_only_disk': read_only_disk}


def upgrade(f: Fleet, version: str, *flags: str) -> str:
    """Rolls out the binary under test with a label at its end, which makes it another build."""
    if not os.path.exists('tools/stripped'):
        shutil.copy(BINARY, 'tools/stripped')
    return f.do('upgrade', f.agent(version), *(flags or ['--waves', '100', '--bake', '1s']), lines=2)


def agent_pid(f: Fleet, host: str) -> int | None:
    """Returns the process of a rolled-out agent, which is the launcher's child."""
    return next((pid for pid in f.processes(host, 'node') if pid != f.procs[host].pid), None)
