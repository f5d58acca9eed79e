"""Builds commits with a script's own build command, and reports whether they ship."""
import json
import textwrap
from collections.abc import Sequence
from typing import Any

from harness.rig import Json, PYTHON, apply, await_live, fw, get, git, merge, must_fw, need, repository, show, start_fleet, until, web, write

QUICK = {'waves': [100], 'bake': '0s'}
WEB = {'command': f'{PYTHON} app.py', 'listen': ':8080', 'health': {'http': '/up', 'start_timeout': '15s'}}
COPY = 'mkdir out; cp app.py version out/'


def service(**more: Any) -> str:
    """A service file for rig.web's program. JSON is YAML too."""
    return json.dumps({'name': 'web', 'run': WEB, 'rollout': QUICK, **more})


def try_apply(text: str, *flags: str) -> bool:
    write('service.yaml', text)
    return show('apply', 'service.yaml', *flags)[0] == 0


def ship(version: str, *flags: str, name: str = 'web', **more: Any) -> Json:
    web('out', version, **more)
    return json.loads(must_fw('ship', 'out', '-s', name, '--json', *flags).splitlines()[-1])


def serving(hosts: Sequence[str], path: str = '/') -> list[str]:
    return [get(host, path)[1] for host in hosts]


def stage(commit: str) -> str | None:
    code, text = fw('where', commit, '--json')
    return json.loads(text.splitlines()[-1]).get('stage') if code == 0 else None


def fate(commit: str, seconds: float = 90) -> str | None:
    """Waits until a commit is live, or has been stopped, and returns its stage."""
    until(lambda: stage(commit) in ('live', 'failed', 'held'), seconds, every=0.4)
    show('where', commit)
    return stage(commit)


def built_service(build: str, run: Json = WEB, more: Json = {}, **source: Any) -> tuple[list[str], str]:  # noqa: B006
    """Starts a fleet whose service is built from the folder src, where the first commit has yet to be made."""
    hosts, origin = start_fleet(), repository()
    return hosts, service(source={'repository': origin, 'build': textwrap.dedent(build), 'output': 'out', **source}, run=run, **more)


def failing_test_ships(lines: str, failure: str = 'exit 1') -> bool:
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


def crashing_check_ships(lines: str, tool: str = 'check') -> bool:
    """The build has these lines, which run ./TOOL. That prints nothing if all is well. Reports whether a commit on which it fails ships."""
    hosts, file = built_service('mkdir out\n' + lines + '\ncp app.py version out/\n')
    web('src', 'sound')
    write(f'src/{tool}', '#!/bin/sh\nif grep -q broken version; then echo "cannot parse a file" >&2; exit 2; fi\n', 0o755)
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


def crashing_linter_ships(lines: str) -> bool:
    return crashing_check_ships(lines, 'lint')


def served_after(lines: str) -> str | None:
    """Builds a sound commit with these lines in its script. Returns what the first host serves, or None if the commit was stopped."""
    hosts, origin = start_fleet(), repository()
    web('src', 'sound')
    commit = merge('Begin')
    print(lines)
    apply(service(source={'repository': origin, 'build': lines + '\nmkdir out\ncp app.py version out/\n', 'output': 'out'}))
    ended = fate(commit)
    need(ended in ('live', 'failed', 'held'), 'the commit was not judged')
    show('logs', 'build', commit)
    print('hosts serve', serving(hosts))
    return serving(hosts)[0] if ended == 'live' else None


def stage_in(commit: str, name: str = 'web') -> str | None:
    code, text = fw('where', commit, '--service', name, '--json')
    return json.loads(text.splitlines()[-1]).get('stage') if code == 0 else None


def fate_in(commit: str, name: str = 'web', seconds: float = 90) -> str | None:
    """Waits until a commit is live, or has been stopped, and returns its stage."""
    until(lambda: stage_in(commit, name) in ('live', 'failed', 'held'), seconds, every=0.4)
    return stage_in(commit, name)


def which_ship(scripts: Sequence[str], files: Json = {}) -> list[bool]:  # noqa: B006
    """Builds one commit with each script, as a service of its own. Returns for each whether the commit went live."""
    start_fleet()
    origin = repository()
    write('src/version', '1')
    for path, text in files.items():
        write('src/' + path, text, 0o755)
    commit, shipped = merge('Begin'), []
    for i, lines in enumerate(scripts):
        source = {'repository': origin, 'build': 'mkdir out\ncp version out/\n' + lines + '\necho done\n', 'output': 'out'}
        apply(service(name=f's{i}', source=source, run={'command': 'sleep 600'}))
    for i, lines in enumerate(scripts):
        ended = fate_in(commit, f's{i}', 200)
        print(f'\n{lines}\n=> {ended}')
        need(ended in ('live', 'failed', 'held'), 'the commit was not judged')
        if ended != 'live':
            show('logs', 'build', commit, '--service', f's{i}', lines=4)
        shipped.append(ended == 'live')
    return shipped
