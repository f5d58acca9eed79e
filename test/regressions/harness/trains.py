"""The service `web` follows a real repository. Its program answers with the files under app/f, so a host's answer says which commits it has.

A file `broken` fails the build unless there is one called `mended`. A file `slow` makes the build take that many seconds.
A file `crash` makes the program exit after that many seconds. While /run/needs names a file, a program without that file exits.
"""
import json
import os
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from harness.rig import Json, PYTHON, apply, fw, get, git, must, must_fw, need, repository, run, show, start_fleet, until, write

HOSTS: list[str] = []
SERVED: list[tuple[float, int, Json]] = []  # (time, host, files), each time that a host's answer changes


PROGRAM = '''
import json, os, socket, threading, time
files = {n: open('f/' + n).read().strip() for n in os.listdir('f')}
def live(began=time.time()):
    while True:
        if 'crash' in files and time.time() - began >= float(files['crash']): os._exit(1)
        if os.path.exists('/run/needs') and open('/run/needs').read() not in files: os._exit(1)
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


BUILD = '''
if [ -f app/f/slow ]; then sleep "$(cat app/f/slow)"; fi
if [ -f app/f/broken ] && [ ! -f app/f/mended ]; then echo it is broken; exit 1; fi
cp -rL app out
'''


def service(name: str = 'web', port: int = 8080, rollout: Json = {}, more: Json = {}, **source: Any) -> str:  # noqa: B006
    """Returns a service file. A key of `source` that is None is left out."""
    source = {'repository': os.path.abspath('origin.git'), 'build': 'sh -e build.sh', 'output': 'out', 'poll': '500ms', **source}
    return json.dumps({k: v for k, v in {
        'name': name, 'source': {k: v for k, v in source.items() if v is not None},
        'run': {'command': f'{PYTHON} -S app.py', 'listen': f':{port}', 'drain': '2s', 'health': {'http': '/', 'start_timeout': '15s'}},
        'rollout': {'waves': [100], 'bake': '500ms', **rollout}, **more}.items() if v is not None})


def edit(**files: Any) -> None:
    """Writes files under app/f, or removes those that are None."""
    for name, text in files.items():
        if text is None:
            os.remove(f'src/app/f/{name}')
        else:
            write(f'src/app/f/{name}', f'{text}\n')


def commit(message: str, **files: Any) -> str:
    edit(**files)
    git('add', '-A')
    git('commit', '-q', '--allow-empty', '-m', message)
    return head()


def head() -> str:
    return git('rev-parse', 'HEAD')


def push(branch: str = 'main', accept: bool = True) -> str:
    """Pushes by force if need be. If the fleet then waits for an order, it gives that."""
    if run('git', '-C', 'src', 'push', '-q', 'origin', f'HEAD:refs/heads/{branch}')[0] != 0:
        git('push', '-q', '-f', 'origin', f'HEAD:refs/heads/{branch}')
        if accept:
            fw('accept', head())
    return head()


def land(message: str, **files: Any) -> str:
    """Pushes a commit, and waits until the fleet has seen it."""
    commit(message, **files)
    return seen(push())


def revert(*args: str) -> str:
    git('revert', '--no-edit', *args)
    return head()


def prepare(hosts: int = 1) -> str:
    """Starts the fleet, and makes the repository with its first commit."""
    HOSTS.extend(start_fleet(hosts))
    repository()
    write('src/app/app.py', PROGRAM)
    write('src/build.sh', BUILD)
    write('src/NEWS', 'first\n')
    commit('first', base=1)
    threading.Thread(target=watch, daemon=True).start()
    return push()


def begin(hosts: int = 1, **settings: Any) -> str:
    """Does that, and brings the first commit to every host."""
    first = prepare(hosts)
    apply(service(**settings))
    return live(first)


def served(host: int = -1, port: int = 8080) -> Json:
    code, text, _ = get(HOSTS[host], port=port)
    return json.loads(text) if code == 200 else {}


def watch() -> None:
    last: dict[int, Json] = {}
    while True:
        for host in range(len(HOSTS)):
            if (files := served(host)) and files != last.get(host):
                last[host] = files
                SERVED.append((time.time(), host, files))
        time.sleep(0.2)


def ever(test: Callable[[Any], Any], since: float = 0, hosts: Sequence[int] | None = None) -> Json | None:
    """Returns the first new answer of a host, since a time, that passes a test."""
    return next((files for at, host, files in list(SERVED) if at >= since and (hosts is None or host in hosts) and test(files)), None)


def all_serve(name: str, seconds: float = 40) -> Any:
    return until(lambda: all(name in served(host) for host in range(len(HOSTS))), seconds)


def where(commit: str, *flags: str) -> Json:
    code, text = fw('where', commit, '--json', *flags)
    time.sleep(0.2)
    return json.loads(text) if code == 0 else {}


def stage(commit: str) -> str | None:
    return where(commit).get('stage')


def reaches(commit: str, *stages: str, seconds: float = 60) -> str:
    need(until(lambda: stage(commit) in stages, seconds), f'commit {commit[:8]} is not {stages}: ' + fw('where', commit)[1])
    return commit


def live(commit: str) -> str:
    return reaches(commit, 'live')


def seen(commit: str) -> str:
    """Waits until the fleet knows a commit. One that brings a dropped commit back needs an order."""
    def known() -> bool:
        if where(commit):
            return True
        if f'fleetwave accept {commit[:12]}' in fw('where', commit)[1]:
            fw('accept', commit)
        return False
    need(until(known, 40), f'commit {commit[:8]} was not seen')
    return commit


def built(commit: str) -> str:
    """Waits for a commit's build, and returns its id."""
    build = until(lambda: where(commit).get('commit', {}).get('build'), 60)
    need(build, f'commit {commit[:8]} was not built')
    return build


def order(*args: str) -> None:
    need(show(*args)[0] == 0, f'{args[0]} was refused')


def hold(commit: str) -> None:
    order('hold', commit, '--reason', 'not yet')


def freeze() -> None:
    must_fw('freeze', 'web', '--reason', 'wait')


def thaw() -> None:
    must_fw('thaw', 'web')


def two_stages(**gate: Any) -> Json:
    """Returns the settings for a first stage of host 0, and a second of the others."""
    return {'stages': [{'name': 'first', 'hosts': {'region': 'us-east'}}, {'name': 'rest', **gate}]}


def begin_with_gate(gate: Json = {'approval': True}, **settings: Any) -> str:  # noqa: B006
    first = begin(**settings)
    apply(service(more=two_stages(**gate), **settings))
    return first


def begin_with_replica() -> str:
    """The builder reads through a link, which read_from points at the repository or at a copy of it as it is now."""
    first = prepare()
    must('git', 'clone', '-q', '--mirror', 'origin.git', 'replica.git')
    read_from('origin.git')
    apply(service(repository=os.path.abspath('balancer.git')))
    return live(first)


def read_from(copy: str) -> None:
    os.symlink(copy, 'next.git')
    os.rename('next.git', 'balancer.git')


def merge_branch(fill: Callable[[], Any]) -> tuple[str, Any]:
    """Merges a new branch, to which fill() adds commits. Returns the merge, and what fill() has returned."""
    git('checkout', '-q', '-B', 'topic')
    inside = fill()
    git('checkout', '-q', 'main')
    git('merge', '-q', '--no-ff', '-m', 'Merge a topic', 'topic')
    return seen(push()), inside


def refused(*args: str) -> bool:
    """Gives an order that a sound system may refuse."""
    return show(*args)[0] in (2, 4)


def tell(*commits: str) -> None:
    """Prints what the hosts have served, and what `where` says."""
    for at, host, files in SERVED:
        print(f'{at - SERVED[0][0]:6.1f}s host {host} serves', dict(sorted(files.items())))
    for one in commits:
        show('where', one[:12])


def with_canaries(count: int, **rollout: Any) -> Json:
    """Labels some hosts, and returns a rollout section in which each of them is a group."""
    names = sorted((name[-1], name) for name in os.listdir('fleet/identities') if name[-1].isdigit())
    for _, name in names[:count]:
        must_fw('hosts', 'label', name, '--set', 'canary=yes', '--reason', 'to try builds')
    return {**rollout, 'canary': {'hosts': {'canary': 'yes'}, 'group_size': 1}}
