"""What the operator's scripts share: migrations, services in a chain, a host that is newer than the backup, and a machine with systemd."""
import contextlib
import glob
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from typing import Any

from harness.operations import define, enrol, start, token
from harness.rig import BINARY, PYTHON, SOURCE, Json, fw, get, merge, must, must_fw, need, run, until, web, write

RUNS = '/run/flags/runs'
NEW = '127.74.0.50'


def migration_service(origin: str, name: str = 'schema') -> str:
    """A service with run.once, whose program notes its version in RUNS."""
    write(RUNS, '', 0o666)
    source = {'repository': origin, 'build': 'mkdir out; cp migrations/run.sh out/', 'output': 'out', 'poll': '500ms', 'paths': ['migrations']}
    return f'name: {name}\nsource: {json.dumps(source)}\nrun: {{command: sh run.sh, once: true}}\n'


def migrate(version: str, more: str = '') -> str:
    write('src/migrations/run.sh', f'echo {version} >>{RUNS}\n{more}\n')
    return merge(version)


def runs() -> list[str]:
    return open(RUNS).read().split()


def following(origin: str, name: str = 'web', port: int = 8080, more: str = '', **source: Any) -> str:
    """A web service that is built from the folder `app` of a repository."""
    source = {'repository': origin, 'build': f'mkdir out; cp app/app.py app/version out/; echo {name} >out/name', 'output': 'out', 'poll': '500ms', **source}
    return (f'name: {name}\nsource: {json.dumps(source)}\nrun: {{command: {PYTHON} -S app.py, listen: ":{port}", drain: 1s, '
            f'health: {{http: /up, start_timeout: 15s}}}}\nrollout: {{waves: [100], bake: 0s}}\n{more}\n')


def push(version: str) -> str:
    web('src/app', version)
    return merge(version)


def status(name: str) -> Json:
    return next(s for s in json.loads(must_fw('status', name, '--json').splitlines()[-1])['services'] if s['service'] == name)


def newer_host(*flags: str) -> None:
    """Enrols and starts the host `new`, which has the address NEW."""
    define('new', 'agent', NEW, '--name', 'new', '--region', 'us-east', '--advertise', NEW + ':7400', '--bind', NEW, '--trust-programs', *flags)
    enrol('new', '--any-host')
    start('new')


def await_text(address: str, text: str, port: int = 8080) -> None:
    need(until(lambda: get(address, port=port)[1] == text, 60), f'{address} does not serve {text}')


def until_accepted(*order: str) -> None:
    """Repeats an order that is refused until builders have reported."""
    def accepted() -> bool:
        refused = fw(*order)[0] != 0
        time.sleep(refused)
        return not refused

    need(until(accepted, 40), f'{order} was refused: ' + fw(*order)[1])


class Machine:
    """The container of deploy/testdata/machine.sh, whose first process is a real systemd. It shares the script's network."""

    def __enter__(self) -> 'Machine':
        hierarchy = next((line.split()[1] for line in open('/proc/mounts') if line.split()[2] == 'cgroup2'), None)
        need(hierarchy and os.path.exists('/lib/systemd/systemd'), 'it needs systemd and cgroup v2')
        self.cgroup = tempfile.mkdtemp(prefix='fleetwave-test-', dir=hierarchy)
        os.mkdir('machine')
        self.power = subprocess.Popen(['unshare', '--mount', '--pid', '--kill-child', 'sh', f'{SOURCE}/deploy/testdata/machine.sh', 'run', os.path.abspath('machine'), self.cgroup])
        self.await_boot('')
        return self

    def __exit__(self, *_: object) -> None:
        self.power.kill()
        self.power.wait()
        until(lambda: 'populated 0' in open(self.cgroup + '/cgroup.events').read(), 20)
        for folder, _folders, _files in os.walk(self.cgroup, topdown=False):
            with contextlib.suppress(OSError):
                os.rmdir(folder)

    def systemd(self) -> str:
        for path in glob.glob(self.cgroup + '/*/init.scope/cgroup.procs'):
            with contextlib.suppress(OSError):
                for pid in open(path).read().split():
                    if re.search(r'NSpid:.*\t1\n', open(f'/proc/{pid}/status').read()):
                        return pid
        return ''

    def run(self, script: str) -> tuple[int, str]:
        return run('nsenter', '--target=' + self.systemd(), '--all', '--root', '--wd', 'env', '-i', 'PATH=/usr/sbin:/usr/bin:/sbin:/bin', 'sh', '-ec', script)

    def do(self, script: str) -> str:
        code, text = self.run(script)
        need(code == 0, f'{script} exited with {code}: {text[-900:]}')
        return text

    def await_boot(self, former: str) -> None:
        need(until(lambda: self.systemd() not in ('', former) and self.run('systemctl is-active multi-user.target')[0] == 0, 90, every=0.5), 'the machine did not boot')

    def reboot(self) -> None:
        former = self.systemd()
        self.run('systemctl reboot')
        self.await_boot(former)

    def install(self, binary: str = BINARY, deploy: str = SOURCE + '/deploy', version: str = '1') -> str:
        """Makes a package of a binary and a checkout's units and scripts, and installs it."""
        shutil.rmtree('package', ignore_errors=True)
        files = {binary: 'usr/bin/fleetwave', f'{deploy}/fleetwave-join': 'usr/bin/fleetwave-join', f'{deploy}/systemd/role.env': 'usr/share/fleetwave/role.env',
                 f'{deploy}/systemd/fleetwave.sysusers': 'usr/lib/sysusers.d/fleetwave.conf'}
        files |= {path: 'usr/lib/systemd/system/' + os.path.basename(path) for path in glob.glob(f'{deploy}/systemd/*.service')}
        files |= {f'{deploy}/debian/{name}': 'DEBIAN/' + name for name in ('postinst', 'prerm', 'postrm')}
        for path, to in files.items():
            os.makedirs(os.path.dirname('package/' + to), exist_ok=True)
            shutil.copy(path, 'package/' + to)
        write('package/DEBIAN/control', f'Package: fleetwave\nVersion: {version}\nArchitecture: all\nMaintainer: The Fleetwave authors\nDescription: for a test\n')
        must('dpkg-deb', '-Znone', '--build', 'package', 'fleetwave.deb')
        shutil.move('fleetwave.deb', f'/proc/{self.systemd()}/root/fleetwave.deb')
        shutil.rmtree('package')
        return self.do('dpkg --install /fleetwave.deb; rm /fleetwave.deb')

    def join_as_host(self, flags: str = '') -> None:
        """Enrols the host `new`, which has the address NEW."""
        self.do(f'FLEETWAVE_TOKEN={token("--role", "host", "--any-host")} fleetwave-join agent --name new --region us-east --bind {NEW} --advertise {NEW}:7400 --listen {NEW}:7400 {flags}')
