"""Pauses and resumes nodes while a command runs."""
import json
import os
import re
import signal
import subprocess

from harness.rig import BINARY, Json, apply, fw, must_fw, need, processes, until, web, web_service


def pid_of(node: str) -> int:
    found = list(processes(os.path.abspath('fleet/identities/' + node)))
    need(found, node + ' does not run')
    return min(found)


def pause(*nodes: str) -> None:
    for node in nodes:
        os.kill(pid_of(node), signal.SIGSTOP)


def resume(*nodes: str) -> None:
    for node in nodes:
        os.kill(pid_of(node), signal.SIGCONT)


def leader() -> str:
    def ask() -> str | None:
        return next((line.split()[0] for line in fw('controllers')[1].splitlines() if line.startswith('controller-') and re.search(r'\blead(s|er)\b', line)), None)
    found = until(ask, 30)
    need(found, 'no controller leads')
    return found


def status(service: str) -> Json:
    code, text = fw('status', service, '--json')
    return json.loads(text[text.index('{'):])['services'][0] if code == 0 else {}


def begin(*args: str) -> subprocess.Popen[str]:
    """Starts a command. Its communicate()[0] is the output."""
    return subprocess.Popen([BINARY, *args], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def web_that_can_fail(rollout: str = 'waves: [100], bake: 0s') -> None:
    """Ships a web service. While the file `down` exists, its programs exit and cannot start."""
    down = f'if os.path.exists({os.path.abspath("down")!r}): os._exit(1)'
    apply(web_service(f'rollout: {{{rollout}}}', ', user: root'))
    web('v1', before=down, handle=down)
    must_fw('ship', 'v1', '--service', 'web')
