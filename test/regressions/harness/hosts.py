"""A fleet with one host, whose agent a script starts itself, and programs that keep data there."""
import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
import textwrap
import threading
import time
from collections.abc import Callable
from typing import Any

from harness import rig
from harness.images import image, layer, shell_layer
from harness.rig import (
    BINARY, Json, PYTHON, RELEASED, add_to_run, apply, fw, get, must, must_fw, need, private_etc, processes, run, show, until, web, write,
)

HOST = '127.0.7.31'
QUICK = 'rollout: {waves: [100], bake: 0s}\n'
nodes: dict[str, tuple[subprocess.Popen[bytes], tuple[str, ...]]] = {}  # by name: the process, and its arguments


def start(name: str, *args: str, binary: str | None = None, **env: Any) -> None:
    """Starts a node. Without arguments it starts it again as it was."""
    args = args or nodes[name][1]
    nodes[name] = subprocess.Popen([binary or BINARY, *args], stdout=open(f'{name}.log', 'a'), stderr=subprocess.STDOUT, env=os.environ | env), args


def stop(name: str) -> None:
    nodes[name][0].terminate()
    nodes[name][0].wait()


def servers(binary: str | None = None) -> None:
    """Starts one controller, two stores and a relay, as the guide does."""
    binary = binary or BINARY
    must(binary, 'fleet', 'create', '--dir', 'keys', '--controller', 'c1=east=127.0.7.1:7400')
    os.environ['FLEETWAVE_IDENTITY'] = os.path.abspath('keys/admin')
    start('c1', 'controller', '--identity', 'keys/c1', '--data', 'data/c1', '--listen', '127.0.7.1:7400', binary=binary)
    for role, name, region, ip in ('store', 's1', 'east', 11), ('store', 's2', 'west', 12), ('relay', 'r1', 'east', 21):
        address = f'127.0.7.{ip}:7400'
        start(name, role, '--identity', f'keys/{name}', '--data', f'data/{name}', '--listen', address, '--advertise', address, '--name', name,
              '--region', region, binary=binary, FLEETWAVE_TOKEN=token(binary, '--role', role, '--name', name))


def token(binary: str, *flags: str) -> str:
    def ask() -> str | None:
        done = subprocess.run([binary, 'token', 'create', *flags], text=True, capture_output=True)
        return done.stdout.strip() if done.returncode == 0 else None
    found = until(ask, 60)
    need(found, 'no token could be made')
    return found


def agent(*flags: str, data: str = 'h1/data', binary: str | None = None, cli: str | None = None) -> None:
    """Starts the agent of the host h1, and enrols it the first time."""
    env = {} if 'h1' in nodes else {'FLEETWAVE_TOKEN': token(cli or BINARY, '--role', 'host', '--label', 'region=east', '--label', 'tier=web')}
    start('h1', 'agent', '--identity', 'h1/identity', '--data', data, '--listen', f'{HOST}:7400', '--advertise', f'{HOST}:7400', '--name', 'h1',
          '--region', 'east', '--label', 'tier=web', '--bind', HOST, *flags, binary=binary, **env)
    if env:
        need(until(lambda: '1 of 1 ' in run(cli or BINARY, 'doctor')[1], 60), 'the host did not join: ' + read('h1.log')[-600:])


def small_fleet(*flags: str, **more: Any) -> None:
    servers()
    agent(*flags, **more)


def old_fleet() -> None:
    need(RELEASED, 'set RELEASED to the binary of the last release')
    servers(RELEASED)
    agent(binary=RELEASED, cli=RELEASED)


def upgrade_servers() -> None:
    for name in 'c1', 's1', 's2', 'r1':
        stop(name)
        start(name)
    need(until(lambda: '1 of 1 ' in fw('doctor')[1], 60), 'the upgraded fleet did not come up')


def data_folder() -> str:
    args = nodes['h1'][1]
    return args[args.index('--data') + 1]


def shut_down_host() -> None:
    """Does what the package's units do when the machine shuts down."""
    stop('h1')
    must_fw('drain', '--data', data_folder())


def empty(folder: str) -> None:
    must('find', folder + '/', '-mindepth', '1', '-delete')


def read(path: str) -> str:
    try:
        return open(path, errors='replace').read()
    except OSError:
        return ''


def ship(service: str, version: str, *flags: str, cli: str | None = None) -> str:
    write('build/version', version)
    return must(cli or BINARY, 'ship', 'build', '-s', service, *flags)


def try_apply(text: str, *flags: str) -> bool:
    """Reports whether the file was accepted."""
    write('service.yaml', text)
    return show('apply', 'service.yaml', *flags)[0] == 0


def old_apply(text: str) -> None:
    write('service.yaml', text)
    must(RELEASED, 'apply', 'service.yaml')


def program_log(service: str, lines: int = 8) -> None:
    show('logs', 'program', service, 'h1', lines=lines)


def disk(mount_point: str) -> str:
    """Mounts the folder `disk` at a place, as a disk of its own would be."""
    os.makedirs('disk', exist_ok=True)
    os.makedirs(mount_point, exist_ok=True)
    must('mount', '--bind', 'disk', mount_point)
    return os.path.abspath(mount_point)


def notes() -> str:
    """Returns a folder in which any program can leave notes."""
    os.makedirs('notes', exist_ok=True)
    os.chmod('notes', 0o777)
    return os.path.abspath('notes')


def redis_service(data: str = 'db', run_more: str = '', name: str = 'db', port: int = 6379) -> str:
    return (f'name: {name}\nrun: {{command: "redis-server --port $PORT --bind 127.0.0.1 --dir $DATA --appendonly yes --appendfsync always", '
            f'listen: ":{port}", data: {data}, replace: stop-first{run_more}}}\n' + QUICK)


def ask(line: str, port: int = 6379, timeout: float = 2) -> str | None:
    """Sends one line, as to Redis, and returns the last word of the answer, or None."""
    try:
        with socket.create_connection((HOST, port), timeout) as c:
            c.sendall(line.encode() + b'\r\n')
            words = c.recv(4096).decode().split()
            return words[-1] if words and not words[0].startswith('-') else None
    except OSError:
        return None


def redis_with_a_write(text: str, name: str = 'db', port: int = 6379) -> None:
    apply(text)
    ship(name, '1')
    need(ask('SET order-17 paid', port) == '+OK', 'Redis took no write')


def serves_without_the_write(seconds: float = 25) -> bool:
    """A host that refuses to start Redis has lost nothing."""
    answer = until(lambda: ask('GET order-17'), seconds)
    print('GET order-17:', {'$-1': '(nil)', None: 'nothing serves'}.get(answer, answer))
    time.sleep(2)
    show('status')
    return answer == '$-1'


def saver(seconds: Any, hangs: str = '') -> None:
    """Writes a store that keeps its keys in memory, and takes some seconds to save them when it is signalled. The version `hangs` never exits."""
    write('build/store.py', f'''
        import json, os, signal, socketserver, threading, time
        path, version = os.environ['DATA'] + '/keys', open('version').read()
        keys = json.load(open(path)) if os.path.exists(path) else {{}}
        class H(socketserver.StreamRequestHandler):
            def handle(self):
                for line in self.rfile:
                    verb, *args = line.decode().split()
                    if verb == 'SET': keys[args[0]] = args[1]
                    answer = keys.get(args[0], '$-1') if verb == 'GET' else {{'VERSION': version, 'PID': str(os.getpid())}}.get(verb, '+OK')
                    self.wfile.write(answer.encode() + b'\\n')
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        threading.Thread(target=socketserver.ThreadingTCPServer(('127.0.0.1', int(os.environ['PORT'])), H).serve_forever, daemon=True).start()
        signal.sigwait([signal.SIGTERM])
        print('saving', flush=True)
        if signal.sigtimedwait([signal.SIGTERM], 9999 if version == {hangs!r} else {seconds}):
            print('a second signal: exiting without saving', flush=True)
            os._exit(1)
        with open(path, 'w') as f: json.dump(keys, f)
        print('saved', flush=True)
        os._exit(0)
        ''')


def saver_service(run_more: str = '', more: str = QUICK) -> str:
    return f'name: db\nrun: {{command: {PYTHON} store.py, listen: ":6379", data: db, replace: stop-first{run_more}}}\n' + more


def ship_image(service: str, version: str, files: Json, *flags: str, **config: Any) -> str:
    """Ships an image that has a shell and the given files."""
    files = {name: textwrap.dedent(text).encode() for name, text in files.items()}
    image('image', [shell_layer(), layer(files | {'version': version.encode()})], config)
    return must_fw('ship', '--image', os.path.abspath('image'), '-s', service, *flags)


def supervisor_of(service: str) -> int:
    found = [pid for pid, args in processes('serve').items() if args[-1].endswith('/' + service)]
    need(found, f'{service} has no supervisor')
    return found[0]


def tidy_up() -> None:
    """Ends this script's programs, so that their cgroups are removed."""
    if 'h1' in nodes:
        stop('h1')
        for pid in filter(str.isdigit, os.listdir('/proc')):
            try:
                if read(f'/proc/{pid}/status').split('Uid:')[1].split()[0] != '0':
                    os.kill(int(pid), signal.SIGKILL)
            except (OSError, IndexError):
                pass
        fw('drain', '--data', data_folder(), timeout=40)


def main(scenario: Callable[[], Any]) -> None:
    """Is rig.main, with a first process that reaps orphans, as a machine's does."""
    def tidily() -> Any:
        try:
            return scenario()
        finally:
            print("The end of the agent's log:\n" + textwrap.indent('\n'.join(read('h1.log').splitlines()[-10:]), '    '))
            with contextlib.suppress(OSError, subprocess.TimeoutExpired):
                tidy_up()
    rig.main(lambda: rig.reaping(tidily))


def counter(folder: str) -> None:
    """Writes a store that numbers each request, and syncs its whole file before it answers. It takes a second to start."""
    web('build', before=f'''
        import json, threading
        path, lock = os.environ[{folder!r}] + '/orders', threading.Lock()
        orders = json.load(open(path)) if os.path.exists(path) else []
        time.sleep(1)''', handle='''
        if self.path == '/all': return self.say(200, json.dumps(orders))
        if self.path.startswith('/add/'):
            with lock, open(f'{path}.{os.getpid()}', 'w') as f:
                orders.append(self.path)
                json.dump(orders, f); f.flush(); os.fsync(f.fileno()); os.rename(f.name, path)''')


def loses_writes_during(change: Callable[[], Any], version: str) -> bool:
    """Writes to the counter until a change has brought a version, and reports whether any confirmed write is missing."""
    confirmed, done = [], threading.Event()
    def keep_writing() -> None:
        for number in range(10 ** 9):
            if done.wait(0.02):
                return
            if get(HOST, f'/add/{number}', timeout=20)[0] == 200:
                confirmed.append(f'/add/{number}')
    (writer := threading.Thread(target=keep_writing, daemon=True)).start()
    change()
    until(lambda: get(HOST)[1] == version, 30)
    time.sleep(1)
    done.set()
    writer.join()
    lost = set(confirmed) - set(json.loads(get(HOST, '/all')[1]))
    print(f'{len(lost)} of {len(confirmed)} confirmed writes are lost')
    return bool(lost)


def hang(place: str) -> int:
    """Mounts a file system that never answers, as a network disk without its server. Closing the result makes it fail instead."""
    import ctypes
    os.makedirs(place, exist_ok=True)
    fd = os.open('/dev/fuse', os.O_RDWR)
    options = f'fd={fd},rootmode=40000,user_id=0,group_id=0,allow_other'
    need(ctypes.CDLL(None).mount(b'hung', os.path.abspath(place).encode(), b'fuse', 0, options.encode()) == 0, 'FUSE cannot be mounted')
    return fd


def crash(word: str = 'app.py') -> None:
    found = processes(word)
    need(found, 'the program does not run')
    for pid in found:
        os.kill(pid, signal.SIGKILL)
    time.sleep(0.5)


def stays_down(seconds: float = 60) -> bool:
    began = time.time()
    back = until(lambda: get(HOST, timeout=1)[0] == 200, seconds)
    print('It serves again' if back else 'It is still down', f'after {time.time() - began:.0f} s')
    show('status')
    return not back


def released_host() -> None:
    """Starts servers of the binary under test, and an agent of the last release."""
    need(RELEASED, 'set RELEASED to the binary of the last release')
    servers()
    agent(binary=RELEASED)


GRACEFUL = '''
    import threading
    def finish():
        while threading.active_count() > 2: time.sleep(0.1)
        os._exit(0)
    signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=finish).start())'''


def site(before: str = '') -> None:
    """Writes a web program with /sleep/SECONDS, also for POST, and the endless answers /events and /lines."""
    web('build', before=before, handle='''
        self.rfile.read(int(self.headers.get('Content-Length', 0)))
        if self.path.startswith('/sleep/'): time.sleep(float(self.path[7:]))
        if self.path in ('/events', '/lines'):
            self.send_response(200)
            self.send_header('Content-Type', 'text/event-stream' if self.path == '/events' else 'application/x-ndjson')
            self.end_headers()
            while True: self.wfile.write(b'{}'); time.sleep(0.5)''')
    write('build/app.py', read('build/app.py').replace('import socketserver;', 'H.do_POST = H.do_GET; import socketserver; socketserver.TCPServer.request_queue_size = 512;'))


def post(path: str, timeout: float = 60) -> tuple[int, str]:
    try:
        c = http.client.HTTPConnection(HOST, 8080, timeout=timeout)
        c.request('POST', path, 'x')
        r = c.getresponse()
        return r.status, r.read().decode().strip()
    except (OSError, http.client.HTTPException) as e:
        return 0, type(e).__name__


def background(work: Callable[..., Any], *args: Any) -> None:
    threading.Thread(target=work, args=args, daemon=True).start()


def load(path: str, gap: float) -> Callable[[], bool]:
    """Begins a POST every `gap` seconds. The result ends that, and reports whether any failed."""
    answers, done, threads = [], threading.Event(), []
    def keep_posting() -> None:
        while not done.wait(gap):
            (thread := threading.Thread(target=lambda: answers.append(post(path)))).start()
            threads.append(thread)
    def any_failed() -> bool:
        done.set()
        for thread in list(threads):
            thread.join()
        print('answers:', {answer: answers.count(answer) for answer in answers})
        return any(status != 200 for status, _ in answers)
    background(keep_posting)
    return any_failed


def add_users(*names: str) -> None:
    """Makes users as `useradd -m` does, with homes in the working folder."""
    private_etc()
    for name in names:
        must('useradd', '-m', '-d', os.path.abspath(name + '-home'), name)


def put_in_home(user: str, name: str, text: str = 'x') -> None:
    write(f'{user}-home/{name}', text)
    must('chown', '-R', user, user + '-home')


def ledger(variable: str) -> str:
    """Code for a program that syncs each /put/WORD to a file under $variable, and lists them at /all."""
    return f'''
        file = os.environ.get("{variable}", os.environ["HOME"]) + "/ledger"
        if self.path.startswith("/put/"):
            with open(file, "a") as f: f.write(self.path[5:] + " "); f.flush(); os.fsync(f.fileno())
            return self.say(200, "saved")
        if self.path == "/all": return self.say(200, open(file).read() if os.path.exists(file) else "")
        if self.path == "/file": return self.say(200, os.path.realpath(file))
        if self.path == "/pid": return self.say(200, str(os.getpid()))
    '''


def put(word: str) -> None:
    need(until(lambda: get(HOST, '/put/' + word)[1] == 'saved', 60), f'{word} was not saved')


def words(when: str, seconds: float = 40) -> list[str] | None:
    """Returns what the ledger has, or None if nothing serves."""
    until(lambda: get(HOST, '/all')[0] == 200, seconds)
    status, text, _ = get(HOST, '/all')
    print(f'{when}: {text!r} in', get(HOST, '/file')[1].replace(os.getcwd(), '.'))
    return text.split() if status == 200 else None


def apply_in_background(text: str) -> subprocess.Popen[bytes]:
    write('next.yaml', text)
    add_to_run('next.yaml', ['drain: forever'])
    return subprocess.Popen([BINARY, 'apply', 'next.yaml'], stdout=open('apply.log', 'w'), stderr=subprocess.STDOUT)
