"""What the scripts of this folder share, beyond ../rig.py."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *
import base64, ssl

QUICK = {'waves': [100], 'bake': '0s'}
WEB = {'command': f'{PYTHON} app.py', 'listen': ':8080', 'health': {'http': '/up', 'start_timeout': '15s'}}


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


def failing_test_ships(lines, failure='exit 1'):
    """The build has these lines, which run ./tests. Reports whether a commit that breaks ./tests reaches the hosts."""
    build = 'mkdir out\n' + textwrap.dedent(lines).strip('\n') + '\ncp app.py version out/\n'
    print(build)
    hosts, file = built_service(build)
    web('src', 'sound')
    write('src/tests', '#!/bin/sh\necho all tests pass\n', 0o755)
    first = merge('Begin')
    if not try_apply(file):
        return False
    await_live(first)
    web('src', 'broken')
    write('src/tests', f'#!/bin/sh\necho A TEST HAS FAILED\n{failure}\n', 0o755)
    ended = fate(merge('Break a test'))
    show('logs', 'build', git('rev-parse', 'HEAD'))
    print('hosts serve', serving(hosts))
    need(ended in ('live', 'failed', 'held'), 'the commit was not judged')
    return 'broken' in serving(hosts)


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


def operator(name, token):
    must_fw('login', name, '--token', token, '--identity', name)
    return os.path.abspath(name)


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


def provider(port=9500):
    """Plays an OpenID Connect provider. Returns its address, and a function that makes an ID token from claims."""
    encode = lambda data: base64.urlsafe_b64encode(data).decode().rstrip('=')
    issuer = f'http://127.0.0.1:{port}'
    must('openssl', 'genrsa', '-out', 'provider.key', '2048')
    modulus = bytes.fromhex(must('openssl', 'rsa', '-in', 'provider.key', '-noout', '-modulus').split('=')[1])
    pages = {'/keys': {'keys': [{'kty': 'RSA', 'kid': '1', 'alg': 'RS256', 'n': encode(modulus), 'e': 'AQAB'}]},
             '/.well-known/openid-configuration': {'issuer': issuer, 'jwks_uri': issuer + '/keys', 'id_token_signing_alg_values_supported': ['RS256']}}
    mock(port, lambda method, path, body: (200, pages[path]))

    def token(**claims):
        claims = {'iss': issuer, 'aud': 'fleetwave', 'sub': 'someone', 'iat': int(time.time()), 'exp': int(time.time()) + 600, **claims}
        text = '.'.join(encode(json.dumps(part).encode()) for part in ({'alg': 'RS256', 'kid': '1'}, claims))
        return text + '.' + encode(subprocess.check_output(['openssl', 'dgst', '-sha256', '-sign', 'provider.key'], input=text.encode()))
    return issuer, token


def sign_in(folder, token):
    write('id-token', token)
    return fw('login', '--fleet', json.loads(must_fw('access', '--json'))['fleet'], '--id-token-file', 'id-token', '--identity', folder)


def metric(name):
    """Reads one of the leader's metrics about the service web."""
    for controller in ('127.74.0.2', '127.74.0.3', '127.74.0.4'):
        for line in get(controller, '/metrics', port=9400)[1].splitlines():
            if line.startswith(f'fleetwave_{name}{{service="web"}}'):
                return float(line.split()[1])


def proposed_revert():
    """Has a culprit's revert proposed in a GitHub that is played here, with auto-merge on. Returns the pull request, which stays up to date."""
    hosts, origin = start_fleet(), repository()  # noqa: F841
    forge, pull = github()[0] | {'url': 'http://127.0.0.1:9202', 'auto_merge': 'squash'}, {}

    def answer(method, path, body):
        path, request = path.split('?')[0], json.loads(body or '{}')
        if path.endswith('/pulls') and method == 'GET':
            return 200, [pull] if pull else []
        elif path.endswith('/pulls'):
            pull.update(number=1, node_id='PR_1', state='open', html_url=forge['url'] + '/pull/1', auto_merge=None,
                        head={'sha': git('rev-parse', request['head'], at=origin)})
        elif path.endswith('/pulls/1'):
            pull.update(state=request.get('state', pull['state']))
        elif path.endswith('/graphql'):
            pull.update(auto_merge={'merge_method': 'squash'} if 'enablePullRequestAutoMerge' in body else None)
            return 200, {'data': {}}
        elif '/statuses/' not in path:
            return 404, {'message': 'Not Found'}
        return 200, pull
    mock(9202, answer)
    web('src')
    first = merge('Begin')
    apply(service(source={'repository': origin, 'build': 'test ! -e broken; mkdir out; cp app.py version out/', 'output': 'out',
                          'on_culprit': 'propose', 'revert_after': '0s', 'forge': forge}))
    await_live(first)
    write('src/broken', '')
    merge('Break the build')
    need(until(lambda: pull.get('auto_merge'), 120), 'no revert was proposed')
    return pull
