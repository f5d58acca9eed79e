"""Shared by the reproductions in the folders here. Each is run as root: python3 SCRIPT PATH-OF-FLEETWAVE.

A script gets network, mount and process namespaces of its own, so it reaches nothing outside and leaves nothing running.
It exits with 1 if the fault shows, 0 if it does not, and 2 if the situation could not be staged.
With CONTROL=1 it leaves its trigger out, and must exit with 0. CASE picks another form of the same fault.
"""
import http.client, http.server, json, os, shutil, subprocess, sys, tarfile, tempfile, textwrap, threading, time, traceback, io, hashlib

sys.dont_write_bytecode = True
PYTHON = '/usr/bin/python3'
BINARY = os.path.abspath(sys.argv[1]) if len(sys.argv) > 1 else None
CONTROL = bool(os.environ.get('CONTROL'))
CASE = os.environ.get('CASE', '')


class NotStaged(Exception):
    pass


class Refused(Exception):
    """Fleetwave has refused the step that leads to the fault, which therefore cannot show."""


def need(condition, why):
    if not condition:
        raise NotStaged(why)


# Most scripts are older than the keys run.home and run.drain. A file that is refused for want of one of these is given it.
WANTED = {'run.drain is missing': 'drain: forever'}
HOME_KEYS = []


def with_home(kind):
    """Gives each file that is applied from now on this run.home. One with data is stopped first, unless it says otherwise."""
    HOME_KEYS[:] = [f'home: {kind}']
    WANTED['run.replace is missing'] = 'replace: stop-first'


def add_to_run(path, keys):
    text = open(path).read()
    for key in keys:
        name, value = key.split(': ')
        if f'{name}: ' not in text:
            text = text.replace('run: {', f'run: {{{key}, ').replace('"run": {', f'"run": {{"{name}": "{value}", ')
    write(path, text)


def run(*args, timeout=150, **more):
    def once():
        done = subprocess.run(args, text=True, errors='replace', stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout, **more)
        return done.returncode, done.stdout.strip()
    if args[:2] != (BINARY, 'apply') or not os.path.isfile(args[2]):
        return once()
    if HOME_KEYS:
        add_to_run(args[2], HOME_KEYS)
    code, text = once()
    if wanted := [key for refusal, key in WANTED.items() if code and refusal in text]:
        add_to_run(args[2], wanted)
        code, text = once()
    if code and 'since a rollout moves no files' in ' '.join(text.split()):
        raise Refused(text)
    return code, text


def must(*args, **more):
    code, text = run(*args, **more)
    need(code == 0, f'{" ".join(args)} exited with {code}: {text[-900:]}')
    return text


def fw(*args, **more):
    return run(BINARY, *args, **more)


def must_fw(*args, **more):
    return must(BINARY, *args, **more)


def show(*args, lines=14):
    code, text = fw(*args)
    print(f'$ fleetwave {" ".join(args)}    [exit {code}]\n' + textwrap.indent('\n'.join(text.splitlines()[-lines:]), '    '))
    return code, text


def write(path, text, mode=0o644):
    os.makedirs(os.path.dirname(path) or '.', exist_ok=True)
    with open(path, 'w', encoding='utf-8') as f:
        f.write(textwrap.dedent(text).lstrip('\n'))
    os.chmod(path, mode)


def apply(text, *flags):
    write('service.yaml', text)
    return must_fw('apply', 'service.yaml', *flags)


def until(test, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if found := test():
            return found
        time.sleep(0.1)


def start_fleet(hosts=1, **more):
    """Starts `fleetwave dev`, and returns the hosts' addresses."""
    subprocess.Popen([BINARY, 'dev', '--hosts', str(hosts), '--dir', 'fleet', '--', 'sh', '-c', 'touch up; exec sleep 3000'],
                     stdout=open('dev.log', 'w'), stderr=subprocess.STDOUT, **more)
    need(until(lambda: os.path.exists('up'), 90), 'the fleet did not start')
    os.environ['FLEETWAVE_IDENTITY'] = os.path.abspath('fleet/identities/admin')
    return [f'127.74.0.{11 + i}' for i in range(3 * hosts)]


def get(address, path='/', headers={}, port=8080, timeout=3):  # noqa: B006
    try:
        c = http.client.HTTPConnection(address, port, timeout=timeout)
        c.request('GET', path, headers=headers)
        r = c.getresponse()
        return r.status, r.read().decode().strip(), r.headers
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e), {}


def web(folder, version='1', handle='pass', before=''):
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


def web_service(more='', run_more=''):
    return f'name: web\nrun: {{command: {PYTHON} app.py, listen: ":8080", health: {{http: /up, start_timeout: 8s}}{run_more}}}\n' + textwrap.dedent(more)


def git(*args, at='src'):
    return must('git', '-C', at, '-c', 'user.name=Test', '-c', 'user.email=test@example.com', *args)


def repository():
    must('git', 'init', '-q', '--bare', '-b', 'main', 'origin.git')
    must('git', 'init', '-q', '-b', 'main', 'src')
    git('remote', 'add', 'origin', os.path.abspath('origin.git'))
    return os.path.abspath('origin.git')


def merge(subject):
    git('add', '-A')
    git('commit', '-q', '--allow-empty', '-m', subject)
    git('push', '-q', 'origin', 'main')
    return git('rev-parse', 'HEAD')


def await_live(commit):
    need(until(lambda: fw('where', commit, '--wait', '60s')[0] == 0, 60), f'commit {commit[:8]} did not go live: ' + fw('where', commit)[1])


def mock(port, answer):
    """Serves on loopback. answer(method, path, body) returns a status, something for JSON, and perhaps headers."""
    class H(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_): pass
        def any(self):
            code, reply, *headers = answer(self.command, self.path, self.rfile.read(int(self.headers.get('Content-Length', 0))).decode())
            text = json.dumps(reply).encode()
            self.send_response(code)
            for k, v in {'Content-Type': 'application/json', 'Content-Length': len(text), **dict(*headers)}.items():
                self.send_header(k, v)
            self.end_headers()
            self.wfile.write(text)
        do_GET = do_POST = do_PATCH = do_PUT = do_DELETE = any
    threading.Thread(target=http.server.ThreadingHTTPServer(('127.0.0.1', port), H).serve_forever, daemon=True).start()


def private_etc():
    """Lays a scratch layer over /etc, in this script's mount namespace only."""
    os.makedirs('/run/etc/upper'), os.makedirs('/run/etc/work')
    must('mount', '-t', 'overlay', 'overlay', '-o', 'lowerdir=/etc,upperdir=/run/etc/upper,workdir=/run/etc/work', '/etc')


def processes(word):
    found = {}
    for pid in filter(str.isdigit, os.listdir('/proc')):
        try:
            args = open(f'/proc/{pid}/cmdline').read().split('\0')[:-1]
        except OSError:
            continue
        if word in args:
            found[int(pid)] = args
    return found


def main(scenario):
    """Runs scenario(), which returns whether the fault showed."""
    if len(sys.argv) < 2 or os.geteuid() != 0 or not os.access(sys.argv[1], os.X_OK):
        print(f'run as root: {sys.argv[0]} PATH-OF-FLEETWAVE')
        sys.exit(2)
    if os.getpid() != 1:
        work = tempfile.mkdtemp(prefix='fw-')
        os.chmod(work, 0o755)
        env = {'PATH': '/usr/sbin:/usr/bin:/sbin:/bin:' + os.environ['PATH'], 'HOME': work, 'TMPDIR': work, 'LANG': 'C.UTF-8'}
        env |= {name: os.environ[name] for name in ('CONTROL', 'CASE', 'PREVIOUS', 'FIRST') if name in os.environ}
        code = subprocess.call(['unshare', '--net', '--mount', '--pid', '--kill-child', '--mount-proc', sys.executable, '-Bu',
                                os.path.abspath(sys.argv[0]), BINARY, *sys.argv[2:]], cwd=work, env=env)
        shutil.rmtree(work, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(code, 2))
    code = 2
    try:
        must('ip', 'link', 'set', 'lo', 'up')
        must('mount', '-t', 'tmpfs', '-o', 'mode=755', 'run', '/run')
        code = 11 if scenario() else 10
        print('RESULT:', 'the fault shows' if code == 11 else 'no fault')
    except Refused as why:
        code = 10
        print('RESULT: no fault, since this was refused:', why)
    except NotStaged as why:
        print('RESULT: not staged:', why)
    except Exception:
        traceback.print_exc()
    for pid in processes('3000'):  # `fleetwave dev` stops its fleet in order when its command ends.
        if open(f'/proc/{pid}/comm').read().strip() == 'sleep':
            os.kill(pid, 15)
    until(lambda: not processes('dev'), 25)
    os._exit(code)


def layer(files):
    """Makes an image's layer from names and bytes."""
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode='w', format=tarfile.GNU_FORMAT) as archive:
        for name, data in files.items():
            entry = tarfile.TarInfo(name)
            entry.size, entry.mode = len(data), 0o755
            archive.addfile(entry, io.BytesIO(data))
    return out.getvalue()


def shell_layer():
    """Has this machine's sh, sleep and cat, with their libraries."""
    programs = ['/bin/sh', '/bin/sleep', '/bin/cat']
    libraries = [word for word in must('ldd', *programs).split() if word.startswith('/lib')]
    return layer({path[1:]: open(path, 'rb').read() for path in programs + libraries})


def blob(folder, kind, data):
    data = data if isinstance(data, bytes) else json.dumps(data).encode()
    os.makedirs(f'{folder}/blobs/sha256', exist_ok=True)
    open(f'{folder}/blobs/sha256/{hashlib.sha256(data).hexdigest()}', 'wb').write(data)
    return {'mediaType': 'application/vnd.oci.image.' + kind, 'digest': 'sha256:' + hashlib.sha256(data).hexdigest(), 'size': len(data)}


def image(folder, layers, config, architecture='amd64', pack=lambda data: data):
    """Writes an image into an OCI layout, makes it the layout's only one, and returns its descriptor."""
    described = {'architecture': architecture, 'os': 'linux', 'config': config,
                 'rootfs': {'type': 'layers', 'diff_ids': ['sha256:' + hashlib.sha256(one).hexdigest() for one in layers]}}
    found = blob(folder, 'manifest.v1+json', {'schemaVersion': 2, 'config': blob(folder, 'config.v1+json', described),
                                              'layers': [blob(folder, 'layer.v1.tar', pack(one)) for one in layers]})
    index(folder, [found])
    return found


def index(folder, manifests):
    write(f'{folder}/oci-layout', '{"imageLayoutVersion": "1.0.0"}')
    write(f'{folder}/index.json', json.dumps({'schemaVersion': 2, 'manifests': manifests}))
