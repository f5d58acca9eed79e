"""What the scripts of this folder share, beyond ../rig.py."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from rig import *
import contextlib, re, signal  # noqa: F401

REGIONS = ['us-east', 'eu-west', 'ap-south']
HOSTS = [region + '-1' for region in REGIONS]
CONTROLLERS = ['controller-' + region for region in REGIONS]


def pid_of(node):
    found = list(processes(os.path.abspath('fleet/identities/' + node)))
    need(found, node + ' does not run')
    return min(found)


def pause(*nodes):
    for node in nodes:
        os.kill(pid_of(node), signal.SIGSTOP)


def resume(*nodes):
    for node in nodes:
        os.kill(pid_of(node), signal.SIGCONT)


def leader():
    def ask():
        return next((line.split()[0] for line in fw('controllers')[1].splitlines() if line.startswith('controller-') and re.search(r'\blead(s|er)\b', line)), None)
    found = until(ask, 30)
    need(found, 'no controller leads')
    return found


def status(service):
    code, text = fw('status', service, '--json')
    return json.loads(text[text.index('{'):])['services'][0] if code == 0 else {}


def begin(*args):
    """Starts a command. Its communicate()[0] is the output."""
    return subprocess.Popen([BINARY, *args], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def web_that_can_fail(rollout='waves: [100], bake: 0s'):
    """Ships a web service. While the file `down` exists, its programs exit and cannot start."""
    down = f'if os.path.exists({os.path.abspath("down")!r}): os._exit(1)'
    apply(web_service(f'rollout: {{{rollout}}}', ', user: root'))
    web('v1', before=down, handle=down)
    must_fw('ship', 'v1', '--service', 'web')
