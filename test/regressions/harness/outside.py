"""Puts a real git server over HTTP, a real Prometheus or a played forge beside a fleet."""
import base64
import http.server
import json
import os
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from harness.builds import service, serving, stage
from harness.rig import Json, apply, get, git, mock, must_fw, need, until, web, write

COPY = 'test ! -e broken; mkdir out; cp app.py version out/'


def follow(repository: str, build: str = COPY, **source: Any) -> str:
    return apply(service(source={'repository': repository, 'build': build, 'output': 'out', **source}))


def reaches(commit: str, stages: Sequence[str], seconds: float) -> Any:
    return until(lambda: (now := stage(commit)) in stages and now, seconds, every=0.4)


def commit(subject: str) -> str:
    git('add', '-A')
    git('commit', '-q', '--allow-empty', '-m', subject)
    return git('rev-parse', 'HEAD')


def push() -> None:
    git('push', '-q', 'origin', 'main')


def forge(kind: str, answer: Callable[..., Any], port: int = 9200, **more: Any) -> Json:
    """Plays a forge, and returns the section source.forge."""
    mock(port, answer)
    must_fw('secret', 'set', 'web', 'forge', input='token-of-the-bot')
    return {'kind': kind, 'url': f'http://127.0.0.1:{port}', 'project': 'shop/web', 'token': {'secret': 'forge'}, **more}


class GitServer:
    """Serves the bare repositories of the working folder with git's own http-backend. `gate(login)` may return a status to refuse with."""
    def __init__(self, gate: Callable[[str], int | None] = lambda login: None, port: int = 9300) -> None:
        self.url, self.sent = f'http://127.0.0.1:{port}', 0
        self.requests: list[tuple[float, str, int]] = []
        server, root = self, os.getcwd()

        class H(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_: object) -> None:
                pass

            def any(self) -> None:
                body = self.rfile.read(int(self.headers.get('Content-Length', 0)))
                login = base64.b64decode(self.headers.get('Authorization', ' ').split(' ')[1]).decode()
                path, _, query = self.path.partition('?')
                status, headers, text = gate(login), {'WWW-Authenticate': 'Basic realm="git"'}, b''
                if not status:
                    env = {'GIT_PROJECT_ROOT': root, 'GIT_HTTP_EXPORT_ALL': '1', 'PATH_INFO': path, 'QUERY_STRING': query, 'REMOTE_USER': 'bot',
                           'REQUEST_METHOD': self.command, 'CONTENT_TYPE': self.headers.get('Content-Type', ''), 'PATH': os.environ['PATH'],
                           'HTTP_GIT_PROTOCOL': self.headers.get('Git-Protocol', ''), 'HTTP_CONTENT_ENCODING': self.headers.get('Content-Encoding', '')}
                    head, _, text = subprocess.run(['git', 'http-backend'], input=body, env=env, capture_output=True).stdout.partition(b'\r\n\r\n')
                    headers = dict(line.split(': ', 1) for line in head.decode().splitlines())
                    status = int(headers.pop('Status', '200')[:3])
                server.requests.append((time.time(), self.command, status))
                server.sent += len(text)
                self.send_response(status)
                for k, v in {**headers, 'Content-Length': len(text)}.items():
                    self.send_header(k, str(v))
                self.end_headers()
                self.wfile.write(text)
            do_GET = do_POST = any
        listener = http.server.ThreadingHTTPServer(('127.0.0.1', port), H)
        listener.handle_error = lambda *_: None  # type: ignore[method-assign]  # A git that is stopped hangs up.
        threading.Thread(target=listener.serve_forever, daemon=True).start()


NAMES = ['us-east-1', 'eu-west-1', 'ap-south-1']


def metered(folder: str, version: str, fails: str = 'False', from_the_start: bool = True) -> None:
    """Writes a program that counts its requests. Each fails if `fails` is true. A client library makes a labelled counter only at its first use."""
    web(folder, version, before=f'counts = {{"200": 0, "500": 0}} if {from_the_start} else {{}}', handle=f'''
        if self.path == "/metrics":
            return self.say(200, "".join('requests_total{{code="%s"}} %d\\n' % pair for pair in counts.items()))
        if self.path == "/buy":
            code = 500 if {fails} else 200
            counts[str(code)] = counts.get(str(code), 0) + 1
            return self.say(code, version)''')


def prometheus(hosts: Sequence[str], every: str = '1s') -> str:
    """Starts a real Prometheus that knows each host as NAME:8080, and clients that keep buying. Its queries go to queries.log."""
    need(shutil.which('prometheus'), 'prometheus is not installed')
    targets = [{'targets': [f'{address}:8080'], 'labels': {'instance': f'{name}:8080', 'host': name}} for address, name in zip(hosts, NAMES, strict=False)]
    write('prometheus.yml', json.dumps({'global': {'scrape_interval': every, 'query_log_file': os.path.abspath('queries.log')},
                                        'scrape_configs': [{'job_name': 'web', 'static_configs': targets}]}))
    subprocess.Popen(['prometheus', '--config.file=prometheus.yml', '--storage.tsdb.path=tsdb', '--web.listen-address=127.0.0.1:9090'],
                     stdout=open('prometheus.log', 'w'), stderr=subprocess.STDOUT)

    def buy() -> None:
        while True:
            serving(hosts, '/buy')
            time.sleep(0.1)
    threading.Thread(target=buy, daemon=True).start()
    query = '/api/v1/query?query=count(requests_total%7Bcode=%22200%22%7D)'
    need(until(lambda: '"3"' in get('127.0.0.1', query, port=9090)[1], 90), 'Prometheus has not read all hosts')
    return 'http://127.0.0.1:9090'


def queries() -> list[str]:
    return [q for line in open('queries.log') if 'rate' in (q := json.loads(line)['params']['query'])]
