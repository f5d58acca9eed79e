"""Loses and restores the controllers of a fleet whose service `web` follows a real repository."""
import json
import os
import shutil
import signal
import subprocess
import time
from typing import Any

from harness.builds import stage
from harness.operations import CONTROLLERS
from harness.rig import BINARY, apply, fw, get, git, need, processes, repository, run, start_fleet, until, web, web_service, write

HOSTS: list[str] = []


def begin(**source: Any) -> str:
    """Brings a first commit to every host. A file `broken` fails the build, unless there is one called `mended`."""
    HOSTS.extend(start_fleet())
    source = {'repository': repository(), 'build': '[ ! -e broken ] || [ -e mended ]; mkdir out; cp app.py version out', 'output': 'out', 'poll': '500ms', **source}
    first = push('first')
    apply(web_service(f'source: {json.dumps(source)}\nrollout: {{waves: [100], bake: 500ms}}\n'))
    return live(first)


def push(version: str, *files: str) -> str:
    """Pushes a commit whose program answers with that version, by force if need be."""
    web('src', version)
    for name in files:
        write(f'src/{name}', '')
    git('add', '-A')
    git('commit', '-q', '-m', version)
    if run('git', '-C', 'src', 'push', '-q', 'origin', 'main')[0] != 0:
        git('push', '-q', '-f', 'origin', 'main')
        fw('accept', git('rev-parse', 'HEAD'))
    return git('rev-parse', 'HEAD')


def live(commit: str) -> str:
    need(until(lambda: stage(commit) == 'live', 90), 'it is not live: ' + fw('where', commit)[1])
    return commit


def served() -> list[str]:
    return [get(host)[1] for host in HOSTS]


def lose_controllers() -> list[list[str]]:
    """Kills the controllers, and deletes their data. Returns the commands that start them."""
    running = {pid: args for pid, args in processes('--metrics-listen').items() if args[1] == 'controller'}
    for pid in running:
        os.kill(pid, signal.SIGKILL)
    time.sleep(2)
    for name in CONTROLLERS:
        shutil.rmtree(f'fleet/data/{name}')
    return list(running.values())


def restore(commands: list[list[str]], keep: bool = True) -> None:
    for args in commands:
        subprocess.Popen([BINARY, *args[1:]], stdout=open('controllers.log', 'a'), stderr=subprocess.STDOUT)
    need(until(lambda: fw('restore', CONTROLLERS[0], '--reason', 'fire', '--accept-data-loss', '--backup', 'backup')[0] == 0, 90), 'no restore')
    need(not keep or until(lambda: fw('keep', 'web', '--thaw')[0] == 0, 90), 'no keep')
