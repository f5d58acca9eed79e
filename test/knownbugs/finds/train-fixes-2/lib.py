"""What the scripts of this folder share, beyond ../rig.py."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *

QUICK = {'waves': [100], 'bake': '0s'}
WEB = {'command': f'{PYTHON} app.py', 'listen': ':8080', 'health': {'http': '/up', 'start_timeout': '15s'}}


def service(**more):
    """A service file for rig.web's program. JSON is YAML too."""
    return json.dumps({'name': 'web', 'run': WEB, 'rollout': QUICK, **more})


def serving(hosts):
    return [get(host)[1] for host in hosts]


def stage(commit, name='web'):
    code, text = fw('where', commit, '--service', name, '--json')
    return json.loads(text.splitlines()[-1]).get('stage') if code == 0 else None


def fate(commit, name='web', seconds=90):
    """Waits until a commit is live, or has been stopped, and returns its stage."""
    until(lambda: stage(commit, name) in ('live', 'failed', 'held') or time.sleep(0.4), seconds)
    return stage(commit, name)


def which_ship(scripts, files={}):  # noqa: B006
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
        ended = fate(commit, f's{i}', 200)
        print(f'\n{lines}\n=> {ended}')
        need(ended in ('live', 'failed', 'held'), 'the commit was not judged')
        if ended != 'live':
            show('logs', 'build', commit, '--service', f's{i}', lines=4)
        shipped.append(ended == 'live')
    return shipped
