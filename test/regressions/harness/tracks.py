"""Hotfixes, tryouts, pins and restarts of the service `web`, which follows a repository. Use it together with harness.trains."""
import json
import os
import re
from typing import Any

from harness.rig import Json, apply, fw, git, must_fw, need, until, write
from harness.trains import HOSTS, commit, live, prepare, push, served, service

# The program of harness.trains, which also answers with its process id and with the variables A, B and PW.
# A program binds the name below while it starts. One with the file `hog` keeps it as soon as it can, and no other then starts beside it.
# While /run/flags/crash-NAME exists, a program that has the file NAME exits.
PROGRAM = '''
import json, os, socket, threading, time
files = {n: open('f/' + n).read().strip() for n in os.listdir('f')}
files |= {k: os.environ[k] for k in ('A', 'B', 'PW') if k in os.environ} | {'pid': os.getpid()}
if os.environ.get('PW') == 'wrong' or os.environ.get('A') == 'wrong': os._exit(1)
time.sleep(float(files.get('sleep', 0)))
if 'lock' in files:
    lock = socket.socket(socket.AF_UNIX)
    lock.bind(b'\\0web-lock-%d' % os.getppid())
    if 'hog' not in files: lock.close()
def live(began=time.time()):
    while True:
        if 'crash' in files and time.time() - began >= float(files['crash']): os._exit(1)
        if any(os.path.exists('/run/flags/crash-' + n) for n in files): os._exit(1)
        time.sleep(0.1)
threading.Thread(target=live, daemon=True).start()
time.sleep(0.05)
body = json.dumps(files).encode()
server = socket.create_server(('127.0.0.1', int(os.environ['PORT'])))
def answer(c):
    with c:
        if c.recv(9999): c.sendall(b'HTTP/1.0 200 OK\\r\\nContent-Length: %d\\r\\n\\r\\n' % len(body) + body)
while True: threading.Thread(target=answer, args=(server.accept()[0],), daemon=True).start()
'''


def file(run: Json = {}, **settings: Any) -> str:  # noqa: B006
    """Returns the service file of harness.trains, with more keys in its run section."""
    text = json.loads(service(**settings))
    text['run'] |= run
    return json.dumps({'hosts': {}} | text)


def start(hosts: int = 1, files: Json = {}, secret: str = '', **settings: Any) -> str:  # noqa: B006
    """Starts the fleet, and brings a commit with the program above to every host."""
    prepare(hosts)
    os.mkdir('/run/flags')
    write('src/app/app.py', PROGRAM)
    commit('the program', **files)
    first = push()
    if secret:
        must_fw('secret', 'set', 'web', 'pw', input=secret)
    apply(file(**settings))
    return live(first)


def branch(name: str, base: str = 'HEAD', **files: Any) -> str:
    """Pushes a branch with one commit, and goes back to main."""
    git('checkout', '-q', '-B', name, base)
    made = commit('a change on ' + name, **files)
    push(name)
    git('checkout', '-q', 'main')
    return made


def everywhere(name: str) -> list[Any]:
    """Returns what each host answers for a file or a variable."""
    return [served(host).get(name) for host in range(len(HOSTS))]


def host_names() -> list[str]:
    """Returns the hosts' names, in the order of HOSTS."""
    each = len(HOSTS) // 3
    return [f'{region}-{i + 1}' for region in ('us-east', 'eu-west', 'ap-south') for i in range(each)]


def history() -> list[Json]:
    code, text = fw('history', 'web', '--json', '--limit', '100')
    return json.loads(text[text.index('{'):]).get('rollouts', []) if code == 0 else []


def idle(seconds: float = 60) -> None:
    need(until(lambda: all(r.get('ending') for r in history()), seconds, every=0.3), 'a rollout did not end')


def tryout_id(output: str) -> str:
    found = re.search(r'Tryout (\w{12})', output)
    need(found, 'no tryout: ' + output)
    return found[1] if found else ''
