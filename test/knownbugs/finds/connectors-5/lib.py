"""What the scripts of this folder share, beyond ../rig.py."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *
import ssl

QUICK = {'waves': [100], 'bake': '0s'}
WEB = {'command': f'{PYTHON} app.py', 'listen': ':8080', 'health': {'http': '/up', 'start_timeout': '15s'}}
COPY = 'mkdir out; cp app.py version out/'


def service(**more):
    """A service file for rig.web's program. JSON is YAML too."""
    return json.dumps({'name': 'web', 'run': WEB, 'rollout': QUICK, **more})


def try_apply(text, *flags):
    write('service.yaml', text)
    return show('apply', 'service.yaml', *flags)[0] == 0


def ship(version, *flags, name='web', **more):
    web('out', version, **more)
    return json.loads(must_fw('ship', 'out', '-s', name, '--json', *flags).splitlines()[-1])


def serving(hosts, path='/'):
    return [get(host, path)[1] for host in hosts]


def stage(commit):
    code, text = fw('where', commit, '--json')
    return json.loads(text.splitlines()[-1]).get('stage') if code == 0 else None


def fate(commit, seconds=90):
    """Waits until a commit is live, or has been stopped, and returns its stage."""
    until(lambda: stage(commit) in ('live', 'failed', 'held') or time.sleep(0.4), seconds)
    show('where', commit)
    return stage(commit)


def built_service(build, run=WEB, more={}, **source):  # noqa: B006
    """Starts a fleet whose service is built from the folder src, where the first commit has yet to be made."""
    hosts, origin = start_fleet(), repository()
    return hosts, service(source={'repository': origin, 'build': textwrap.dedent(build), 'output': 'out', **source}, run=run, **more)


def connection(identity=None, controller='127.74.0.2'):
    folder = identity or os.environ['FLEETWAVE_IDENTITY']
    tls = ssl.create_default_context(cafile=f'{folder}/ca.pem')
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    tls.load_cert_chain(f'{folder}/cert.pem', f'{folder}/key.pem')
    return http.client.HTTPSConnection(controller, 7400, context=tls, timeout=60)


def call(method, request, identity=None, over=None):
    """Calls the HTTP API as docs/API.md does, and returns the status and the answer."""
    c = over or connection(identity)
    c.request('POST', '/fleetwave.v1.' + method, json.dumps(request), {'Content-Type': 'application/json'})
    r = c.getresponse()
    return r.status, json.loads(r.read())


class Receiver:
    """Takes webhooks on loopback. While it is not `up` it answers 503. Each record is an id and a body."""
    def __init__(self, port=9100):
        self.url, self.up, self.tried, self.taken = f'http://127.0.0.1:{port}/hook', True, [], []
        receiver = self

        class H(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_): pass
            def do_POST(self):
                hook, up = (self.headers['Webhook-Id'], json.loads(self.rfile.read(int(self.headers['Content-Length'])))), receiver.up
                (receiver.taken if up else receiver.tried).append(hook)
                self.send_response(204 if up else 503)
                self.send_header('Content-Length', '0')
                self.end_headers()
        threading.Thread(target=http.server.ThreadingHTTPServer(('127.0.0.1', port), H).serve_forever, daemon=True).start()

    def of(self, kind):
        return [hook for hook in self.taken if hook[1]['type'] == kind]


def github(port=9200):
    """Plays GitHub's statuses. Returns the section source.forge, and the newest status of each commit."""
    statuses = {}

    def answer(method, path, body):
        if method == 'POST' and '/statuses/' in path:
            statuses[path.rsplit('/', 1)[1]] = json.loads(body)
            return 201, {}
        return 404, {'message': 'Not Found'}
    mock(port, answer)
    must_fw('secret', 'set', 'web', 'forge', input='token-of-the-bot')
    return {'kind': 'github', 'url': f'http://127.0.0.1:{port}', 'project': 'corvane/web', 'token': {'secret': 'forge'}}, statuses


def metric(name):
    """Reads one of the leader's metrics about the service web."""
    for controller in ('127.74.0.2', '127.74.0.3', '127.74.0.4'):
        for line in get(controller, '/metrics', port=9400)[1].splitlines():
            if line.startswith(f'fleetwave_{name}{{service="web"}}'):
                return float(line.split()[1])


def crashing_check_ships(lines):
    """The build has these lines, which run ./check. That prints nothing if all is well. Reports whether a commit on which it fails ships."""
    hosts, file = built_service('mkdir out\n' + lines + '\ncp app.py version out/\n')
    web('src', 'sound')
    write('src/check', '#!/bin/sh\nif grep -q broken version; then echo "cannot parse a file" >&2; exit 2; fi\n', 0o755)
    first = merge('Begin')
    if not try_apply(file):
        return False
    await_live(first)
    web('src', 'broken')
    ended = fate(merge('Break a file'))
    show('logs', 'build', git('rev-parse', 'HEAD'))
    print('hosts serve', serving(hosts))
    need(ended in ('live', 'failed', 'held'), 'the commit was not judged')
    return 'broken' in serving(hosts)
