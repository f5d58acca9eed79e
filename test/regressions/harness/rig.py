"""What every script needs: namespaces of its own, the command line, a fleet of `fleetwave dev`, a web program and a repository.

A script gets network, mount and process namespaces of its own, so it reaches nothing outside and leaves nothing running.
It exits with 1 if the fault shows, 0 if it does not, and 2 if the situation could not be staged.
With CONTROL=1 it leaves its trigger out, and must exit with 0. CASE picks another form of the same fault.
"""
import http.client
import http.server
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from typing import Any

sys.dont_write_bytecode = True
PYTHON = '/usr/bin/python3'
BINARY = os.path.abspath(sys.argv[1]) if len(sys.argv) > 1 else ''
CONTROL = bool(os.environ.get('CONTROL'))
CASE = os.environ.get('CASE', '')
SOURCE = os.path.abspath(os.path.join(os.path.dirname(__file__), '..', '..', '..'))  # the checkout
RELEASED = os.environ.get('RELEASED') and os.path.abspath(os.environ['RELEASED']) or ''  # the binary of the last release
# The variables that reach a script in its namespaces.
PASSED_ON = ['CONTROL', 'CASE']
# How a scenario's process exits. Python's own failures exit with 1, and must not pass for either.
GONE, SHOWS = 10, 11

Json = dict[str, Any]


class NotStaged(Exception):
    pass


class Refused(Exception):
    """Fleetwave has refused the step that leads to the fault, which therefore cannot show."""


def need(condition: object, why: str) -> None:
    if not condition:
        raise NotStaged(why)


# Most scripts are older than the keys run.home and run.drain, and than the need to state hosts. A file that is refused for want of one of these is given it.
WANTED = {'run.drain is missing': 'drain: forever'}
HOME_KEYS: list[str] = []


def with_home(kind: str) -> None:
    """Gives each file that is applied from now on this run.home. One with data is stopped first, unless it says otherwise."""
    HOME_KEYS[:] = [f'home: {kind}']
    WANTED['run.replace is missing'] = 'replace: stop-first'


def add_to_run(path: str, keys: Sequence[str]) -> None:
    text = open(path).read()
    for key in keys:
        name, value = key.split(': ')
        if f'{name}: ' not in text:
            text = text.replace('run: {', f'run: {{{key}, ').replace('"run": {', f'"run": {{"{name}": "{value}", ')
    write(path, text)


def run(*args: str, timeout: float = 150, **more: Any) -> tuple[int, str]:
    def once() -> tuple[int, str]:
        done = subprocess.run(args, text=True, errors='replace', stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout, **more)
        return done.returncode, done.stdout.strip()
    if args[:2] != (BINARY, 'apply') or not os.path.isfile(args[2]):
        return once()
    if HOME_KEYS:
        add_to_run(args[2], HOME_KEYS)
    code, text = once()
    if code and 'hosts is missing, so every host' in ' '.join(text.split()):
        file = open(args[2]).read()
        write(args[2], file.replace('{', '{"hosts": {}, ', 1) if file.startswith('{') else 'hosts: {}\n' + file)
        code, text = once()
    if wanted := [key for refusal, key in WANTED.items() if code and refusal in text]:
        add_to_run(args[2], wanted)
        code, text = once()
    if code and 'since a rollout moves no files' in ' '.join(text.split()):
        raise Refused(text)
    return code, text


def must(*args: str, **more: Any) -> str:
    code, text = run(*args, **more)
    need(code == 0, f'{" ".join(args)} exited with {code}: {text[-900:]}')
    return text


def fw(*args: str, **more: Any) -> tuple[int, str]:
    return run(BINARY, *args, **more)


def must_fw(*args: str, **more: Any) -> str:
    return must(BINARY, *args, **more)


def show(*args: str, lines: int = 14) -> tuple[int, str]:
    code, text = fw(*args)
    print(f'$ fleetwave {" ".join(args)}    [exit {code}]\n' + textwrap.indent('\n'.join(text.splitlines()[-lines:]), '    '))
    return code, text


def write(path: str, text: str, mode: int = 0o644) -> None:
    os.makedirs(os.path.dirname(path) or '.', exist_ok=True)
    with open(path, 'w', encoding='utf-8') as f:
        f.write(textwrap.dedent(text).lstrip('\n'))
    os.chmod(path, mode)


def apply(text: str, *flags: str) -> str:
    write('service.yaml', text)
    return must_fw('apply', 'service.yaml', *flags)


def until(test: Callable[[], Any], seconds: float, every: float = 0.1) -> Any:
    """Returns the first true result of a test, or None if there is none in time."""
    end = time.time() + seconds
    while time.time() < end:
        if found := test():
            return found
        time.sleep(every)
    return None


def start_fleet(hosts: int = 1, **more: Any) -> list[str]:
    """Starts `fleetwave dev`, and returns the hosts' addresses."""
    subprocess.Popen([BINARY, 'dev', '--hosts', str(hosts), '--dir', 'fleet', '--', 'sh', '-c', 'touch up; exec sleep 3000'],
                     stdout=open('dev.log', 'w'), stderr=subprocess.STDOUT, **more)
    need(until(lambda: os.path.exists('up'), 90), 'the fleet did not start')
    os.environ['FLEETWAVE_IDENTITY'] = os.path.abspath('fleet/identities/admin')
    return [f'127.74.0.{11 + i}' for i in range(3 * hosts)]


def get(address: str, path: str = '/', headers: Json = {}, port: int = 8080, timeout: float = 3) -> tuple[int, str, Any]:  # noqa: B006
    try:
        c = http.client.HTTPConnection(address, port, timeout=timeout)
        c.request('GET', path, headers=headers)
        r = c.getresponse()
        return r.status, r.read().decode().strip(), r.headers
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e), {}


def web(folder: str, version: str = '1', handle: str = 'pass', before: str = '') -> None:
    """Writes a web program that answers with its version. `handle` is code that may answer a GET first."""
    write(f'{folder}/version', version)
    write(f'{folder}/app.py', '\n'.join([
        'import http.server, os, signal, subprocess, sys, time', 'version = open("version").read().strip()', textwrap.dedent(before),
        'class H(http.server.BaseHTTPRequestHandler):',
        '    def log_message(self, *_): pass',
        '    def say(self, code, text, **headers):',
        '        self.send_response(code)',
        '        for k, v in {"Content-Length": len(text.encode()), **headers}.items(): self.send_header(k, v)',
        '        self.end_headers(); self.wfile.write(text.encode())',
        '    def do_GET(self):', textwrap.indent(textwrap.dedent(handle), ' ' * 8), '        self.say(200, version)',
        'import socketserver; socketserver.ThreadingTCPServer.daemon_threads = True',
        'socketserver.ThreadingTCPServer(("127.0.0.1", int(os.environ["PORT"])), H).serve_forever()', '']))


def web_service(more: str = '', run_more: str = '') -> str:
    return f'name: web\nrun: {{command: {PYTHON} app.py, listen: ":8080", health: {{http: /up, start_timeout: 8s}}{run_more}}}\n' + textwrap.dedent(more)


def git(*args: str, at: str = 'src') -> str:
    return must('git', '-C', at, '-c', 'user.name=Test', '-c', 'user.email=test@example.com', *args)


def repository() -> str:
    must('git', 'init', '-q', '--bare', '-b', 'main', 'origin.git')
    must('git', 'init', '-q', '-b', 'main', 'src')
    git('remote', 'add', 'origin', os.path.abspath('origin.git'))
    return os.path.abspath('origin.git')


def merge(subject: str) -> str:
    git('add', '-A')
    git('commit', '-q', '--allow-empty', '-m', subject)
    git('push', '-q', 'origin', 'main')
    return git('rev-parse', 'HEAD')


def await_live(commit: str) -> None:
    need(until(lambda: fw('where', commit, '--wait', '60s')[0] == 0, 60), f'commit {commit[:8]} did not go live: ' + fw('where', commit)[1])


def mock(port: int, answer: Callable[..., Any]) -> None:
    """Serves on loopback. answer(method, path, body) returns a status, something for JSON, and perhaps headers."""
    class H(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_: object) -> None:
            pass

        def any(self) -> None:
            code, reply, *headers = answer(self.command, self.path, self.rfile.read(int(self.headers.get('Content-Length', 0))).decode())
            text = json.dumps(reply).encode()
            self.send_response(code)
            for k, v in {'Content-Type': 'application/json', 'Content-Length': len(text), **dict(*headers)}.items():
                self.send_header(k, v)
            self.end_headers()
            self.wfile.write(text)
        do_GET = do_POST = do_PATCH = do_PUT = do_DELETE = any
    threading.Thread(target=http.server.ThreadingHTTPServer(('127.0.0.1', port), H).serve_forever, daemon=True).start()


def private_etc() -> None:
    """Lays a scratch layer over /etc, in this script's mount namespace only."""
    os.makedirs('/run/etc/upper')
    os.makedirs('/run/etc/work')
    must('mount', '-t', 'overlay', 'overlay', '-o', 'lowerdir=/etc,upperdir=/run/etc/upper,workdir=/run/etc/work', '/etc')


def processes(word: str) -> dict[int, list[str]]:
    found = {}
    for pid in filter(str.isdigit, os.listdir('/proc')):
        try:
            args = open(f'/proc/{pid}/cmdline').read().split('\0')[:-1]
        except OSError:
            continue
        if word in args:
            found[int(pid)] = args
    return found


def verdict(scenario: Callable[[], Any]) -> int:
    """Runs scenario(), and prints its result. Returns GONE, SHOWS, or 2 if it could not be staged."""
    try:
        code = SHOWS if scenario() else GONE
        print('RESULT:', 'the fault shows' if code == SHOWS else 'no fault')
        return code
    except Refused as why:
        print('RESULT: no fault, since this was refused:', why)
        return GONE
    except NotStaged as why:
        print('RESULT: not staged:', why)
    except BaseException:
        traceback.print_exc()
    return 2


def main(scenario: Callable[[], Any]) -> None:
    """Runs scenario(), which returns whether the fault showed."""
    if len(sys.argv) < 2 or os.geteuid() != 0 or not os.access(sys.argv[1], os.X_OK):
        print(f'run as root: {sys.argv[0]} PATH-OF-FLEETWAVE')
        sys.exit(2)
    if os.getpid() != 1:
        work = tempfile.mkdtemp(prefix='fw-', dir='/var/lib')  # Programs must see it, and each service has its own /tmp.
        os.chmod(work, 0o755)
        env = {'PATH': '/usr/sbin:/usr/bin:/sbin:/bin:' + os.environ['PATH'], 'HOME': work, 'TMPDIR': work, 'LANG': 'C.UTF-8', 'RELEASED': RELEASED}
        env |= {name: os.environ[name] for name in PASSED_ON if name in os.environ}
        code = subprocess.call(['unshare', '--net', '--mount', '--pid', '--kill-child', '--mount-proc', sys.executable, '-Bu',
                                os.path.abspath(sys.argv[0]), BINARY, *sys.argv[2:]], cwd=work, env=env)
        shutil.rmtree(work, ignore_errors=True)
        sys.exit({GONE: 0, SHOWS: 1}.get(code, 2))

    def prepared() -> Any:
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background job ignores it, and so would every command.
        must('mount', '-t', 'tmpfs', '-o', 'mode=755', 'work', os.getcwd())
        os.chdir(os.getcwd())
        must('ip', 'link', 'set', 'lo', 'up')
        must('mount', '-t', 'tmpfs', '-o', 'mode=755', 'run', '/run')
        return scenario()
    code = verdict(prepared)
    for pid in processes('3000'):  # `fleetwave dev` stops its fleet in order when its command ends.
        if open(f'/proc/{pid}/comm').read().strip() == 'sleep':
            os.kill(pid, 15)
    until(lambda: not processes('dev'), 25)
    os._exit(code)


def reaping(scenario: Callable[[], Any]) -> bool:
    """Runs scenario() in a child, while this process collects the orphans, as a machine's first process does."""
    if not (child := os.fork()):
        os._exit(verdict(scenario))
    while (ended := os.wait())[0] != child:
        pass
    code = os.waitstatus_to_exitcode(ended[1])
    need(code in (GONE, SHOWS), 'see above')
    return code == SHOWS
