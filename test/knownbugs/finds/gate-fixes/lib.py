"""What the scripts of this folder share, beyond ../rig.py."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *

QUICK = {'waves': [100], 'bake': '0s'}
WEB = {'command': f'{PYTHON} app.py', 'listen': ':8080', 'health': {'http': '/up', 'start_timeout': '15s'}}


def service(**more):
    """A service file for rig.web's program. JSON is YAML too."""
    return json.dumps({'name': 'web', 'run': WEB, 'rollout': QUICK, **more})


def serving(hosts, path='/'):
    return [get(host, path)[1] for host in hosts]


def stage(commit):
    code, text = fw('where', commit, '--json')
    return json.loads(text.splitlines()[-1]).get('stage') if code == 0 else None


def fate(commit, seconds=60):
    """Waits until a commit is live, or has been stopped, and returns its stage."""
    until(lambda: stage(commit) in ('live', 'failed', 'held') or time.sleep(0.4), seconds)
    show('where', commit)
    return stage(commit)


def served_after(lines):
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
