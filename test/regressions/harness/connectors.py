"""Calls the HTTP API, and plays the systems around a fleet: a forge, an identity provider, a webhook receiver, buckets and a slow link from CI."""
import base64
import http.client
import http.server
import json
import os
import socket
import ssl
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Callable, Sequence
from typing import Any

from harness.builds import service, serving, ship
from harness.rig import (
    BINARY, CONTROL, Json, apply, await_live, fw, get, git, merge, mock, must, must_fw, need, repository, show, start_fleet, until, web, write,
)


def connection(identity: str | None = None, controller: str = '127.74.0.2') -> http.client.HTTPSConnection:
    folder = identity or os.environ['FLEETWAVE_IDENTITY']
    tls = ssl.create_default_context(cafile=f'{folder}/ca.pem')
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    tls.load_cert_chain(f'{folder}/cert.pem', f'{folder}/key.pem')
    return http.client.HTTPSConnection(controller, 7400, context=tls, timeout=60)


def call(method: str, request: Json, identity: str | None = None, over: http.client.HTTPSConnection | None = None) -> tuple[int, Json]:
    """Calls the HTTP API as docs/API.md does, and returns the status and the answer."""
    c = over or connection(identity)
    c.request('POST', '/fleetwave.v1.' + method, json.dumps(request), {'Content-Type': 'application/json'})
    r = c.getresponse()
    return r.status, json.loads(r.read())


def operator(name: str, token: str) -> str:
    must_fw('login', name, '--token', token, '--identity', name)
    return os.path.abspath(name)


class Receiver:
    """Takes webhooks on loopback. While it is not `up` it answers 503. Each record is an id and a body."""
    def __init__(self, port: int = 9100) -> None:
        self.url, self.up = f'http://127.0.0.1:{port}/hook', True
        self.tried: list[tuple[str, Json]] = []
        self.taken: list[tuple[str, Json]] = []
        receiver = self

        class H(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_: object) -> None:
                pass

            def do_POST(self) -> None:
                hook, up = (self.headers['Webhook-Id'], json.loads(self.rfile.read(int(self.headers['Content-Length'])))), receiver.up
                (receiver.taken if up else receiver.tried).append(hook)
                self.send_response(204 if up else 503)
                self.send_header('Content-Length', '0')
                self.end_headers()
        threading.Thread(target=http.server.ThreadingHTTPServer(('127.0.0.1', port), H).serve_forever, daemon=True).start()

    def of(self, kind: str) -> list[tuple[str, Json]]:
        return [hook for hook in self.taken if hook[1]['type'] == kind]


def github(port: int = 9200) -> tuple[Json, Json]:
    """Plays GitHub's statuses. Returns the section source.forge, and the newest status of each commit."""
    statuses: Json = {}

    def answer(method: str, path: str, body: str) -> tuple[int, Any]:
        if method == 'POST' and '/statuses/' in path:
            statuses[path.rsplit('/', 1)[1]] = json.loads(body)
            return 201, {}
        return 404, {'message': 'Not Found'}
    mock(port, answer)
    must_fw('secret', 'set', 'web', 'forge', input='token-of-the-bot')
    return {'kind': 'github', 'url': f'http://127.0.0.1:{port}', 'project': 'corvane/web', 'token': {'secret': 'forge'}}, statuses


def provider(port: int = 9500) -> tuple[str, Callable[..., str]]:
    """Plays an OpenID Connect provider. Returns its address, and a function that makes an ID token from claims."""
    def encode(data: bytes) -> str:
        return base64.urlsafe_b64encode(data).decode().rstrip('=')

    issuer = f'http://127.0.0.1:{port}'
    must('openssl', 'genrsa', '-out', 'provider.key', '2048')
    modulus = bytes.fromhex(must('openssl', 'rsa', '-in', 'provider.key', '-noout', '-modulus').split('=')[1])
    pages = {'/keys': {'keys': [{'kty': 'RSA', 'kid': '1', 'alg': 'RS256', 'n': encode(modulus), 'e': 'AQAB'}]},
             '/.well-known/openid-configuration': {'issuer': issuer, 'jwks_uri': issuer + '/keys', 'id_token_signing_alg_values_supported': ['RS256']}}
    mock(port, lambda method, path, body: (200, pages[path]))

    def token(**claims: Any) -> str:
        claims = {'iss': issuer, 'aud': 'fleetwave', 'sub': 'someone', 'iat': int(time.time()), 'exp': int(time.time()) + 600, **claims}
        text = '.'.join(encode(json.dumps(part).encode()) for part in ({'alg': 'RS256', 'kid': '1'}, claims))
        return text + '.' + encode(subprocess.check_output(['openssl', 'dgst', '-sha256', '-sign', 'provider.key'], input=text.encode()))
    return issuer, token


def sign_in(folder: str, token: str) -> tuple[int, str]:
    write('id-token', token)
    return fw('login', '--fleet', json.loads(must_fw('access', '--json'))['fleet'], '--id-token-file', 'id-token', '--identity', folder)


def metric(name: str) -> float | None:
    """Reads one of the leader's metrics about the service web."""
    for controller in ('127.74.0.2', '127.74.0.3', '127.74.0.4'):
        for line in get(controller, '/metrics', port=9400)[1].splitlines():
            if line.startswith(f'fleetwave_{name}{{service="web"}}'):
                return float(line.split()[1])
    return None


def proposed_revert() -> Json:
    """Has a culprit's revert proposed in a GitHub that is played here, with auto-merge on. Returns the pull request, which stays up to date."""
    start_fleet()
    origin = repository()
    forge = github()[0] | {'url': 'http://127.0.0.1:9202', 'auto_merge': 'squash'}
    pull: Json = {}

    def answer(method: str, path: str, body: str) -> tuple[int, Any]:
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


def ship_after_withdrawal(waves: list[int], limit: Json, bad: Sequence[str] = ()) -> tuple[int, list[str]]:
    """Version 2 succeeds, goes bad unless this is the control, and is rolled back by order. Returns how `ship` of version 3 exits, and the builds
    that are barred then. Prometheus is played here, from what the hosts really serve."""
    hosts, failing = start_fleet(), set(bad)
    samples: list[tuple[float, float]] = []

    def scrape() -> None:
        while True:
            time.sleep(0.2)
            samples.append((time.time(), 0.5 if failing & set(serving(hosts)) else 0.01))

    def answer(method: str, path: str, body: str) -> tuple[int, Any]:
        at = float(urllib.parse.parse_qs(body).get('time', [time.time()])[0])
        value = max([errors for when, errors in samples if at - 300 < when <= at])
        return 200, {'status': 'success', 'data': {'resultType': 'vector', 'result': [{'metric': {}, 'value': [at, str(value)]}]}}
    threading.Thread(target=scrape, daemon=True).start()
    mock(9090, answer)
    apply(service(rollout={'waves': waves, 'bake': '4s', 'compare': [
        {'name': 'errors', 'prometheus': 'http://127.0.0.1:9090', 'query': 'max(max_over_time(error_ratio{host=~"$hosts"}[5m]))', **limit}]}))
    ship('1')
    ship('2')
    if not CONTROL:
        failing.add('2')
    time.sleep(2)
    must_fw('rollback', 'web', '--reason', 'half of all requests fail')
    need(until(lambda: serving(hosts) == ['1'] * 3, 30), 'hosts did not go back')
    time.sleep(5)
    web('out', '3')
    code, _ = show('ship', 'out', '-s', 'web')
    show('show', 'web')
    return code, call('Control/GetService', {'service': 'web'})[1]['barred']


class BucketFleet:
    """A fleet of separate processes, as in the guide, whose two stores have buckets in versitygw."""
    def __init__(self) -> None:
        self.commands: dict[str, list[str]] = {}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.hosts = [f'127.0.7.3{i}' for i in (1, 2, 3)]
        must_fw('fleet', 'create', '--dir', 'keys', *[f'--controller=c{i}=r{i}=127.0.7.{i}:7400' for i in (1, 2, 3)])
        os.environ.update(FLEETWAVE_IDENTITY=os.path.abspath('keys/admin'), AWS_ACCESS_KEY_ID='test', AWS_SECRET_ACCESS_KEY='testtest',
                          AWS_EC2_METADATA_DISABLED='true')
        for i in (1, 2, 3):
            self.add('controller', f'c{i}', i)
        for i in (1, 2):
            os.makedirs(f's3-{i}/builds')
            self.commands[f'bucket{i}'] = ['versitygw', '--access', 'test', '--secret', 'testtest', '--port', f'127.0.0.1:900{i}', '--quiet',
                                           'posix', os.path.abspath(f's3-{i}')]
            self.start(f'bucket{i}')
            self.enrol('store', f's{i}', 10 + i, f'r{i}', '--bucket', f's3://builds?region=us-east-1&endpoint=http://127.0.0.1:900{i}&use_path_style=true')
            self.enrol('relay', f'relay{i}', 20 + i, f'r{i}')
        for i in (1, 2, 3):
            self.enrol('agent', f'h{i}', 30 + i, f'r{1 + i % 2}', '--bind', f'127.0.7.3{i}', '--trust-programs')
        self.enrol('builder', 'b1', 41, 'r1', '--trust-committers')
        need(until(lambda: '3 of 3 are present' in fw('doctor')[1], 60), 'the fleet did not start')

    def enrol(self, role: str, name: str, number: int, region: str, *flags: str) -> None:
        which = ['--role', 'host', '--any-host'] if role == 'agent' else ['--role', role, '--name', name]
        token = until(lambda: subprocess.run([BINARY, 'token', 'create', *which], capture_output=True, text=True).stdout.strip(), 60)
        self.add(role, name, number, '--token', token, '--name', name, '--advertise', f'127.0.7.{number}:7400', '--region', region, *flags)

    def add(self, role: str, name: str, number: int, *flags: str) -> None:
        self.commands[name] = [BINARY, role, '--identity', f'keys/{name}', '--data', f'data/{name}', '--listen', f'127.0.7.{number}:7400', *flags]
        self.start(name)

    def start(self, name: str) -> None:
        self.running[name] = subprocess.Popen(self.commands[name], stdout=open(f'{name}.log', 'a'), stderr=subprocess.STDOUT)

    def kill(self, name: str) -> None:
        self.running[name].kill()
        self.running[name].wait()


CI_GROUP = 4242
cut = threading.Event()


def copy(source: socket.socket, target: socket.socket, delay: float) -> None:
    try:
        while data := source.recv(65536):
            if cut.wait(delay):
                break
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def link(controller: str) -> None:
    """The way from CI to one controller, on which answers take 0.3 s."""
    server = socket.create_server((controller, 7401))
    while True:
        near, far = server.accept()[0], socket.create_connection((controller, 7400))
        for way in ((near, far, 0), (far, near, 0.3)):
            threading.Thread(target=copy, args=way, daemon=True).start()


def open_slow_link() -> None:
    for controller in ('127.74.0.2', '127.74.0.3', '127.74.0.4'):
        threading.Thread(target=link, args=(controller,), daemon=True).start()
    must('nft', '-f', '-', input='table ip ci { chain out { type nat hook output priority -100; '
         f'meta skgid {CI_GROUP} ip daddr 127.74.0.2-127.74.0.4 tcp dport 7400 dnat to :7401; }}; }}')
