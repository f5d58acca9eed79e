"""What the scripts of this folder share, beyond ../rig.py. The service `web` follows a real repository."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *
import signal

CONTROLLERS = [f'controller-{region}' for region in ['us-east', 'eu-west', 'ap-south']]
HOSTS = []


def begin(**source):
    """Brings a first commit to every host. A file `broken` fails the build, unless there is one called `mended`."""
    HOSTS.extend(start_fleet())
    source = {'repository': repository(), 'build': '[ ! -e broken ] || [ -e mended ]; mkdir out; cp app.py version out', 'output': 'out', 'poll': '500ms', **source}
    first = push('first')
    apply(web_service(f'source: {json.dumps(source)}\nrollout: {{waves: [100], bake: 500ms}}\n'))
    return live(first)


def push(version, *files):
    """Pushes a commit whose program answers with that version, by force if need be."""
    web('src', version)
    for name in files:
        write(f'src/{name}', '')
    git('add', '-A'), git('commit', '-q', '-m', version)
    if run('git', '-C', 'src', 'push', '-q', 'origin', 'main')[0] != 0:
        git('push', '-q', '-f', 'origin', 'main'), fw('accept', git('rev-parse', 'HEAD'))
    return git('rev-parse', 'HEAD')


def stage(commit):
    code, text = fw('where', commit, '--json')
    return json.loads(text)['stage'] if code == 0 else None


def live(commit):
    need(until(lambda: stage(commit) == 'live', 90), 'it is not live: ' + fw('where', commit)[1])
    return commit


def served():
    return [get(host)[1] for host in HOSTS]


def lose_controllers():
    """Kills the controllers, and deletes their data. Returns the commands that start them."""
    running = {pid: args for pid, args in processes('--metrics-listen').items() if args[1] == 'controller'}
    for pid in running:
        os.kill(pid, signal.SIGKILL)
    time.sleep(2)
    for name in CONTROLLERS:
        shutil.rmtree(f'fleet/data/{name}')
    return list(running.values())


def restore(commands, keep=True):
    for args in commands:
        subprocess.Popen([BINARY, *args[1:]], stdout=open('controllers.log', 'a'), stderr=subprocess.STDOUT)
    need(until(lambda: fw('restore', CONTROLLERS[0], '--reason', 'fire', '--accept-data-loss', '--backup', 'backup')[0] == 0, 90), 'no restore')
    need(not keep or until(lambda: fw('keep', 'web', '--thaw')[0] == 0, 90), 'no keep')
