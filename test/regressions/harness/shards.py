"""Shards, data services, chains and single runs, on the fleet of `network`. Programs tell the script when they begin and end serving."""
import json
import os
import socket
import textwrap
import time
from typing import Any

from harness.network import background, say
from harness.rig import PYTHON, Refused, get, need, until, write

EVENTS: list[dict[str, Any]] = []
TELL = '''
import json, os, signal, socket, sys, time
version = open("version").read().strip()
def tell(what, **more):
    event = dict(what=what, t=time.time(), host=os.environ["FLEETWAVE_HOST"], pid=me, service=os.environ["FLEETWAVE_SERVICE"], version=version, **more)
    with socket.socket() as c: c.connect(("10.41.0.1", 8080)); c.sendall(json.dumps(event).encode())  # No cut touches this port.
me = os.urandom(4).hex()
'''
SERVER = '''
import _thread
data, links = {}, {}
def load(*_):
    for name, link in os.environ.items():
        if name.startswith("DATA_"):
            target = os.readlink(link) if os.path.islink(link) else link
            text = open(os.path.join(os.path.dirname(link), target, "content")).read().strip()
            if "deaf" in text and data.get(name[5:].lower()): continue
            if "poison" in text: tell("down", why="poison"); os._exit(1)
            data[name[5:].lower()], links[name] = text, target
def stop(*_):
    tell("down"); time.sleep(float(os.environ.get("STOP", 0))); os._exit(0)
def answer(c):
    path = (c.recv(4000).split() + [b"", b""])[1].decode()
    text = " ".join([version, *data.values(), *[os.environ[k] for k in ("SHARD", "PW") if k in os.environ]])
    code = 200
    if path == "/versions": text = " ".join(links.values())
    elif path == "/files":
        try: text = " ".join(open(link + "/content").read().strip() for name, link in sorted(os.environ.items()) if name.startswith("DATA_"))
        except OSError as e: text = repr(e)
    HANDLE
    c.sendall(f"HTTP/1.1 {code} X\\r\\nConnection: close\\r\\nContent-Length: {len(text)}\\r\\n\\r\\n{text}".encode()); c.close()
signal.signal(signal.SIGTERM, stop), signal.signal(signal.SIGHUP, lambda *_: (load(), tell("load", data=data)))
tell("start"); load()
BEFORE
time.sleep(float(os.environ.get("START", 0)))
s = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
tell("up", data=data, shard=os.environ.get("SHARD"))
while True: _thread.start_new_thread(answer, (s.accept()[0],))
'''
COMMAND = f'[{PYTHON}, -S, app.py]'
# The keys of a program that is stopped first, and takes two seconds to start.
LEAF = f'command: {COMMAND}, listen: ":8080", health: {{http: /up}}, replace: stop-first, drain: 2s, home: read-only, env: {{START: "2"}}'


def listen(quiet: bool = False) -> None:
    s = socket.create_server(('10.41.0.1', 8080))

    def hear() -> None:
        while True:
            with s.accept()[0] as c:
                c.settimeout(2)
                try:
                    EVENTS.append(e := json.loads(c.makefile().read()))
                except (OSError, ValueError):
                    continue
            if not quiet and e['what'] != 'start':
                say('   ', e['host'], e['service'], e['version'], e['what'], *[v for k, v in e.items() if v and k not in ('host', 'service', 'version', 'what', 't', 'pid')])
    background(hear)


def events(**match: Any) -> list[dict[str, Any]]:
    return [e for e in EVENTS if all(e.get(k) == v for k, v in match.items())]


def server(folder: str, version: str = '', before: str = '', handle: str = 'pass') -> str:
    """Writes a program that answers with its version, its data and its $SHARD."""
    write(f'{folder}/version', version or folder)
    write(f'{folder}/app.py', TELL + SERVER.replace('BEFORE', before).replace('HANDLE', handle))
    return folder


def migration(folder: str, version: str, work: str = 'pass') -> str:
    write(f'{folder}/version', version)
    write(f'{folder}/app.py', TELL + 'tell("run", pw=os.environ.get("PW"))\n' + textwrap.dedent(work) + '\ntell("done")\n')
    return folder


def content(folder: str, text: str = '', megabytes: int = 0) -> str:
    write(f'{folder}/content', text or folder)
    if megabytes:
        open(f'{folder}/bulk', 'wb').write(os.urandom(megabytes << 20))
    return folder


def apply(f: Any, text: str, *flags: str, must: bool = True) -> Any:
    write('services.yaml', text)
    return (f.do if must else f.fw)('apply', 'services.yaml', *flags, lines=3)


def unless_refused(f: Any, *args: str) -> None:
    """Gives an order that a fix may refuse."""
    code, text = f.fw(*args, lines=3)
    if code in (1, 4):
        raise Refused(text)
    need(code == 0, text)


def crash(f: Any, host: str, service: str) -> None:
    say(f'{service} is killed on {host}')
    f.send([pid for pid in f.processes(host) if f.variable(pid, 'FLEETWAVE_SERVICE') == service and f.variable(pid, 'PORT')], 9)
    EVENTS.extend({**e, 'what': 'down', 't': time.time()} for e in events(host=host, service=service, what='up'))


def label(f: Any, **labels: str) -> None:
    for host, text in labels.items():
        f.do('hosts', 'label', host, *[word for pair in text.split() for word in ('--set', pair)], lines=0)


def ask(f: Any, host: str, path: str = '/', port: int = 8080, timeout: float = 2) -> str | None:
    status, text, _ = get(f.ip[host], path, port=port, timeout=timeout)
    return text if status == 200 else None


def answers(f: Any, port: int = 8080) -> dict[str, str | None]:
    return {host: ask(f, host, port=port, timeout=1) for host in f.hosts}


def fewest_serving(hosts: list[str], since: float, service: str = 'leaf', test: Any = lambda e: True) -> tuple[int, float]:
    """Returns the fewest of some hosts that served at once, by the programs' own word, and for how long."""
    up: dict[str, str] = {}
    steps = []
    for e in sorted(events(service=service), key=lambda e: e['t']):
        if e['what'] == 'up' and e['host'] in hosts and test(e):
            up[e['pid']] = e['host']
        elif e['what'] == 'down':
            up.pop(e['pid'], None)
        steps.append((max(e['t'], since), len(set(up.values()))))
    steps.append((time.time(), -1))
    spans = [(count, b - a) for (a, count), (b, _) in zip(steps, steps[1:], strict=False) if b > a]
    fewest = min(count for count, _ in spans)
    return fewest, round(sum(took for count, took in spans if count == fewest), 1)


def idle(f: Any, service: str) -> bool:
    return all('ending' in r for r in f.ask('ListRollouts', service=service, limit=50).get('rollouts', [{}]))


def live(f: Any, commit: str, *flags: str, seconds: int = 60) -> None:
    need(until(lambda: f.fw('where', commit, *flags, '--wait', f'{seconds}s', lines=0)[0] == 0, seconds, 0.5), f'{commit[:8]} is not live: ' + f.fw('where', commit, lines=0)[1])


def source(origin: str, folder: str, **more: Any) -> str:
    return 'source: ' + json.dumps({'repository': origin, 'build': f'mkdir out && cp {folder}/* out/', 'output': 'out', 'paths': [folder], 'poll': '500ms', **more})
