"""What the scripts of this folder share, beyond ../rig.py."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *
import rig, signal, socket

HOST = '127.0.7.31'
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


def ask(line, port=6379, timeout=2):
    """Sends one line, as to Redis, and returns the last word of the answer, or None."""
    try:
        with socket.create_connection((HOST, port), timeout) as c:
            c.sendall(line.encode() + b'\r\n')
            words = c.recv(4096).decode().split()
            return words[-1] if words and not words[0].startswith('-') else None
    except OSError:
        return None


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


# The rig passes on arguments, and not this variable.
if os.getpid() != 1 and len(sys.argv) == 2:
    sys.argv.append(os.environ.get('RELEASED', ''))
RELEASED = (sys.argv[2:] + [''])[0]


def released_host():
    """Starts servers of the binary under test, and an agent of 0.3.0."""
    need(RELEASED, 'set RELEASED to the binary of 0.3.0')
    servers()
    agent(binary=RELEASED)


GRACEFUL = '''
    import threading
    def finish():
        while threading.active_count() > 2: time.sleep(0.1)
        os._exit(0)
    signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=finish).start())'''


def site(before=''):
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


def post(path, timeout=60):
    try:
        c = http.client.HTTPConnection(HOST, 8080, timeout=timeout)
        c.request('POST', path, 'x')
        r = c.getresponse()
        return r.status, r.read().decode().strip()
    except (OSError, http.client.HTTPException) as e:
        return 0, type(e).__name__


def background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def load(path, gap):
    """Begins a POST every `gap` seconds. The result ends that, and reports whether any failed."""
    answers, done, threads = [], threading.Event(), []
    def keep_posting():
        while not done.wait(gap):
            (thread := threading.Thread(target=lambda: answers.append(post(path)))).start()
            threads.append(thread)
    def any_failed():
        done.set()
        for thread in list(threads):
            thread.join()
        print('answers:', {answer: answers.count(answer) for answer in answers})
        return any(status != 200 for status, _ in answers)
    background(keep_posting)
    return any_failed


def add_users(*names):
    """Makes users as `useradd -m` does, with homes in the working folder."""
    private_etc()
    for name in names:
        must('useradd', '-m', '-d', os.path.abspath(name + '-home'), name)


def put_in_home(user, name, text='x'):
    write(f'{user}-home/{name}', text)
    must('chown', '-R', user, user + '-home')


def ledger(variable):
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


def put(word):
    need(until(lambda: get(HOST, '/put/' + word)[1] == 'saved', 60), f'{word} was not saved')


def words(when, seconds=40):
    """Returns what the ledger has, or None if nothing serves."""
    until(lambda: get(HOST, '/all')[0] == 200, seconds)
    status, text, _ = get(HOST, '/all')
    print(f'{when}: {text!r} in', get(HOST, '/file')[1].replace(os.getcwd(), '.'))
    return text.split() if status == 200 else None


def apply_in_background(text):
    write('next.yaml', text)
    add_to_run('next.yaml', ['drain: forever'])
    return subprocess.Popen([BINARY, 'apply', 'next.yaml'], stdout=open('apply.log', 'w'), stderr=subprocess.STDOUT)
