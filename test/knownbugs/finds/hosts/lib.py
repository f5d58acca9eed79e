"""What the scripts of this folder share, beyond ../rig.py."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *
import rig, signal, socket

HOST = '127.0.7.31'
PREVIOUS = os.environ.get('PREVIOUS', '')
QUICK = 'rollout: {waves: [100], bake: 0s}\n'
nodes = {}  # by name: the process, and its arguments


def start(name, *args, binary=None, **env):
    """Starts a node. Without arguments it starts it again as it was."""
    args = args or nodes[name][1]
    nodes[name] = subprocess.Popen([binary or BINARY, *args], stdout=open(f'{name}.log', 'a'), stderr=subprocess.STDOUT, env=os.environ | env), args


def stop(name):
    nodes[name][0].terminate()
    nodes[name][0].wait()


def servers(binary=None):
    """Starts one controller, two stores and a relay, as the guide does."""
    binary = binary or BINARY
    must(binary, 'fleet', 'create', '--dir', 'keys', '--controller', 'c1=east=127.0.7.1:7400')
    os.environ['FLEETWAVE_IDENTITY'] = os.path.abspath('keys/admin')
    start('c1', 'controller', '--identity', 'keys/c1', '--data', 'data/c1', '--listen', '127.0.7.1:7400', binary=binary)
    for role, name, region, ip in ('store', 's1', 'east', 11), ('store', 's2', 'west', 12), ('relay', 'r1', 'east', 21):
        address = f'127.0.7.{ip}:7400'
        start(name, role, '--identity', f'keys/{name}', '--data', f'data/{name}', '--listen', address, '--advertise', address, '--name', name,
              '--region', region, binary=binary, FLEETWAVE_TOKEN=token(binary, '--role', role, '--name', name))


def token(binary, *flags):
    def ask():
        done = subprocess.run([binary, 'token', 'create', *flags], text=True, capture_output=True)
        return done.returncode == 0 and done.stdout.strip()
    found = until(ask, 60)
    need(found, 'no token could be made')
    return found


def agent(*flags, data='h1/data', binary=None, cli=None):
    """Starts the agent of the host h1, and enrols it the first time."""
    env = {} if 'h1' in nodes else {'FLEETWAVE_TOKEN': token(cli or BINARY, '--role', 'host', '--label', 'region=east', '--label', 'tier=web')}
    start('h1', 'agent', '--identity', 'h1/identity', '--data', data, '--listen', f'{HOST}:7400', '--advertise', f'{HOST}:7400', '--name', 'h1',
          '--region', 'east', '--label', 'tier=web', '--bind', HOST, *flags, binary=binary, **env)
    if env:
        need(until(lambda: '1 of 1 ' in run(cli or BINARY, 'doctor')[1], 60), 'the host did not join: ' + read('h1.log')[-600:])


def small_fleet(*flags, **more):
    servers()
    agent(*flags, **more)


def old_fleet():
    need(PREVIOUS, 'PREVIOUS must name the binary of 0.2.0')
    servers(PREVIOUS)
    agent(binary=PREVIOUS, cli=PREVIOUS)


def upgrade_servers():
    for name in 'c1', 's1', 's2', 'r1':
        stop(name)
        start(name)
    need(until(lambda: '1 of 1 ' in fw('doctor')[1], 60), 'the upgraded fleet did not come up')


def data_folder():
    args = nodes['h1'][1]
    return args[args.index('--data') + 1]


def shut_down_host():
    """Does what the package's units do when the machine shuts down."""
    stop('h1')
    must_fw('drain', '--data', data_folder())


def empty(folder):
    must('find', folder + '/', '-mindepth', '1', '-delete')


def read(path):
    try:
        return open(path, errors='replace').read()
    except OSError:
        return ''


def ship(service, version, *flags, cli=None):
    write('build/version', version)
    return must(cli or BINARY, 'ship', 'build', '-s', service, *flags)


def try_apply(text, *flags):
    """Reports whether the file was accepted."""
    write('service.yaml', text)
    return show('apply', 'service.yaml', *flags)[0] == 0


def old_apply(text):
    write('service.yaml', text)
    must(PREVIOUS, 'apply', 'service.yaml')


def program_log(service, lines=8):
    show('logs', 'program', service, 'h1', lines=lines)


def disk(mount_point):
    """Mounts the folder `disk` at a place, as a disk of its own would be."""
    os.makedirs('disk', exist_ok=True), os.makedirs(mount_point, exist_ok=True)
    must('mount', '--bind', 'disk', mount_point)
    return os.path.abspath(mount_point)


def notes():
    """Returns a folder in which any program can leave notes."""
    os.makedirs('notes', exist_ok=True)
    os.chmod('notes', 0o777)
    return os.path.abspath('notes')


def redis_service(data='db', run_more='', name='db', port=6379):
    return (f'name: {name}\nrun: {{command: "redis-server --port $PORT --bind 127.0.0.1 --dir $DATA --appendonly yes --appendfsync always", '
            f'listen: ":{port}", data: {data}, replace: stop-first{run_more}}}\n' + QUICK)


def ask(line, port=6379, timeout=2):
    """Sends one line, as to Redis, and returns the last word of the answer, or None."""
    try:
        with socket.create_connection((HOST, port), timeout) as c:
            c.sendall(line.encode() + b'\r\n')
            words = c.recv(4096).decode().split()
            return words[-1] if words and not words[0].startswith('-') else None
    except OSError:
        return None


def redis_with_a_write(text, name='db', port=6379):
    apply(text)
    ship(name, '1')
    need(ask('SET order-17 paid', port) == '+OK', 'Redis took no write')


def serves_without_the_write(seconds=25):
    """A host that refuses to start Redis has lost nothing."""
    answer = until(lambda: ask('GET order-17'), seconds)
    print('GET order-17:', {'$-1': '(nil)', None: 'nothing serves'}.get(answer, answer))
    time.sleep(2)
    show('status')
    return answer == '$-1'


def saver(seconds, hangs=''):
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


def saver_service(run_more='', more=QUICK):
    return f'name: db\nrun: {{command: {PYTHON} store.py, listen: ":6379", data: db, replace: stop-first{run_more}}}\n' + more


def ship_image(service, version, files, *flags, **config):
    """Ships an image that has a shell and the given files."""
    files = {name: textwrap.dedent(text).encode() for name, text in files.items()}
    image('image', [shell_layer(), layer(files | {'version': version.encode()})], config)
    return must_fw('ship', '--image', os.path.abspath('image'), '-s', service, *flags)


def supervisor_of(service):
    found = [pid for pid, args in processes('serve').items() if args[-1].endswith('/' + service)]
    need(found, f'{service} has no supervisor')
    return found[0]


def tidy_up():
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


def main(scenario):
    """Is rig.main, with a first process that reaps orphans, as a machine's does."""
    def reaping():
        if (child := os.fork()) == 0:
            code = 2
            try:
                code = int(bool(scenario()))
            except NotStaged as why:
                print(why)
            except Exception:
                traceback.print_exc()
            try:
                print('The end of the agent\'s log:\n' + textwrap.indent('\n'.join(read('h1.log').splitlines()[-10:]), '    '))
                tidy_up()
            finally:
                os._exit(code)
        while (ended := os.wait())[0] != child:
            pass
        need(os.waitstatus_to_exitcode(ended[1]) in (0, 1), 'see above')
        return os.waitstatus_to_exitcode(ended[1])
    rig.main(reaping)


def counter(folder):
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


def loses_writes_during(change, version):
    """Writes to the counter until a change has brought a version, and reports whether any confirmed write is missing."""
    confirmed, done = [], threading.Event()
    def keep_writing():
        for number in range(10 ** 9):
            if done.wait(0.02):
                return
            if get(HOST, f'/add/{number}', timeout=20)[0] == 200:
                confirmed.append(f'/add/{number}')
    (writer := threading.Thread(target=keep_writing, daemon=True)).start()
    change()
    until(lambda: get(HOST)[1] == version, 30)
    time.sleep(1)
    done.set(), writer.join()
    lost = set(confirmed) - set(json.loads(get(HOST, '/all')[1]))
    print(f'{len(lost)} of {len(confirmed)} confirmed writes are lost')
    return bool(lost)


def hang(place):
    """Mounts a file system that never answers, as a network disk without its server. Closing the result makes it fail instead."""
    import ctypes
    os.makedirs(place, exist_ok=True)
    fd = os.open('/dev/fuse', os.O_RDWR)
    options = f'fd={fd},rootmode=40000,user_id=0,group_id=0,allow_other'
    need(ctypes.CDLL(None).mount(b'hung', os.path.abspath(place).encode(), b'fuse', 0, options.encode()) == 0, 'FUSE cannot be mounted')
    return fd


def crash(word='app.py'):
    found = processes(word)
    need(found, 'the program does not run')
    for pid in found:
        os.kill(pid, signal.SIGKILL)
    time.sleep(0.5)


def stays_down(seconds=60):
    began = time.time()
    back = until(lambda: get(HOST, timeout=1)[0] == 200, seconds)
    print('It serves again' if back else 'It is still down', f'after {time.time() - began:.0f} s')
    show('status')
    return not back
