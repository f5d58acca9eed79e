"""What the scripts about build commands share, beyond ../rig.py."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *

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
