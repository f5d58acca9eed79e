"""Gives orders to the service `web`, alone or side by side, and waits for their rollouts."""
import http.client
import json
import os
import shutil
import ssl
import subprocess
import textwrap
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.rig import Json, apply, fw, get, must_fw, need, processes, repository, show, until, web, web_service

QUICK = 'rollout: {waves: [100], bake: 200ms}\n'
STAGES = 'stages: [{name: first, hosts: {region: us-east}}, {name: rest, approval: true}]\n'
WITH_SECRET = ', env: {PASSWORD: {secret: db}}'
SHOW_ENV = 'if self.path.startswith("/env/"): return self.say(200, os.environ.get(self.path[5:], ""))\n'


def service(run_more: str = '', more: str = '') -> str:
    return web_service(QUICK + more, run_more)


def program(version: Any, handle: str = '', before: str = '') -> str:
    """Writes a build that answers with its version, and with a variable at /env/NAME. Returns its folder."""
    if not os.path.exists(f'v{version}'):
        web(f'v{version}', str(version), SHOW_ENV + textwrap.dedent(handle), before)
    return f'v{version}'


def answer(*args: str, **more: Any) -> Json:
    """Runs a command with --json, and returns its last message."""
    lines = [line for line in must_fw(*args, '--json', **more).splitlines() if line.startswith('{')]
    return json.loads(lines[-1])


def ship(version: Any, *flags: str, **more: Any) -> Json:
    """Ships a build of web, and returns the rollout."""
    return answer('ship', program(version, **more), '-s', 'web', *flags)


def served(hosts: Sequence[str], path: str = '/', port: int = 8080) -> list[str | None]:
    return [text if code == 200 else None for code, text, _ in (get(host, path, port=port, timeout=1.5) for host in hosts)]


def await_served(hosts: Sequence[str], wanted: Any, path: str = '/', seconds: float = 40, port: int = 8080) -> None:
    need(until(lambda: served(hosts, path, port) == [str(wanted)] * len(hosts), seconds), f'hosts serve {served(hosts, path, port)}, not {wanted}')


def rollouts() -> list[Json]:
    return answer('history', 'web', '--limit', '100').get('rollouts', [])


def await_rollouts(count: int) -> Json:
    """Waits until there have been so many rollouts, and the newest has succeeded. Returns it."""
    def ended() -> Any:
        found = rollouts()
        return len(found) >= count and found[0].get('ending') and found[0]
    newest = until(ended, 60, every=0.3)
    need(newest and newest['ending']['outcome'] == 'OUTCOME_SUCCEEDED', 'no success: ' + fw('history', 'web')[1] + fw('status', 'web')[1])
    return newest


def change(text: str) -> Json:
    """Applies a file with another run section, and waits for its rollout."""
    before = len(rollouts())
    apply(text)
    return await_rollouts(before + 1)


def set_secret(value: str, *flags: str) -> str:
    return must_fw('secret', 'set', 'web', 'db', *flags, input=value)


def change_secret(value: str) -> Json:
    before = len(rollouts())
    set_secret(value)
    return await_rollouts(before + 1)


def operator(name: str, role: str = 'admin') -> tuple[str, str]:
    """Enrols another operator, and returns the flags with which to act as that one."""
    must_fw('login', name, '--token', answer('token', 'create', '--role', role)['token'], '--identity', os.path.abspath(name))
    return '--identity', os.path.abspath(name)


def at_once(*commands: Sequence[str], apart: float = 0) -> list[tuple[int, str]]:
    """Starts commands side by side, and returns their exit codes and outputs."""
    def one(i: int) -> tuple[int, str]:
        time.sleep(i * apart)
        return show(*commands[i])
    with ThreadPoolExecutor(len(commands)) as pool:
        return list(pool.map(one, range(len(commands))))


def connect() -> Any:
    """Returns call(method, request), which calls the API as the admin over one connection."""
    folder = os.environ['FLEETWAVE_IDENTITY']
    tls = ssl.create_default_context(cafile=f'{folder}/ca.pem')
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    tls.load_cert_chain(f'{folder}/cert.pem', f'{folder}/key.pem')
    link = http.client.HTTPSConnection('127.74.0.2', 7400, context=tls, timeout=60)
    def call(method: str, request: Json) -> Json:
        for _ in range(60):
            try:
                link.request('POST', f'/fleetwave.v1.Control/{method}', json.dumps(request), {'Content-Type': 'application/json'})
                reply = json.load(link.getresponse())
            except (OSError, http.client.HTTPException) as e:
                link.close()
                reply = {'code': 'unavailable', 'message': repr(e)}
            if reply.get('code') != 'unavailable':
                break
            time.sleep(0.5)
        need('code' not in reply, f'{method} failed: {reply}')
        return reply
    return call


def stored(name: str = 'web') -> Any:
    """Returns the service's file as the fleet has it."""
    return connect()('GetService', {'service': name}).get('service')


def fails_while(flag: str) -> str:
    """Code for `before`: the program exits, and does not start, while a file exists."""
    return textwrap.dedent(f'''
        import threading
        def watch():
            while not os.path.exists({os.path.abspath(flag)!r}): time.sleep(0.1)
            os._exit(1)
        if os.path.exists({os.path.abspath(flag)!r}): os._exit(1)
        threading.Thread(target=watch, daemon=True).start()
        ''')


SHOW_PID = 'if self.path == "/pid": return self.say(200, str(os.getpid()))\n'


def crash(host: str, times: int = 3, port: int = 8080) -> None:
    """Kills a host's program so many times, each as soon as it serves. The program must have SHOW_PID."""
    killed: list[str | None] = [None]
    for _ in range(times):
        pid = until(lambda: (found := served([host], '/pid', port)[0]) not in killed and found, 20)
        need(pid, 'the program did not come back')
        os.kill(int(pid), 9)
        killed.append(pid)


# A program that confirms /put/WORD once that is synced to its data folder, and lists the words at /all.
STORE = SHOW_PID + textwrap.dedent('''
    if self.path.startswith("/put/"):
        with open(os.environ["DATA"] + "/words", "a") as f:
            f.write(self.path[5:] + " "); f.flush(); os.fsync(f.fileno())
        return self.say(200, "saved")
    if self.path == "/all":
        return self.say(200, open(os.environ["DATA"] + "/words").read() if os.path.exists(os.environ["DATA"] + "/words") else "")
    ''')


def source(more: str = '') -> str:
    return f'source: {{repository: {repository()}, build: "mkdir out && cp app/* out", output: out, poll: 200ms{more}}}\n'


def nodes(role: str) -> list[int]:
    """Returns the process ids of this fleet's nodes of one role."""
    return [pid for pid, args in processes(role).items() if args[1:2] == [role]]


def lose_controllers_and_restore(backup: str) -> None:
    """Kills the controllers, starts one with an empty disk, and restores a backup on it."""
    controllers = {pid: processes('controller')[pid] for pid in nodes('controller')}
    for pid in controllers:
        os.kill(pid, 9)
    need(until(lambda: not any(os.path.exists(f'/proc/{pid}') for pid in controllers), 30), 'the controllers did not die')
    args = next(args for args in controllers.values() if any(arg.endswith('controller-us-east') for arg in args))
    shutil.rmtree(args[args.index('--data') + 1])
    subprocess.Popen(args, stdout=open('restored.log', 'w'), stderr=subprocess.STDOUT)
    need(until(lambda: get('127.74.0.2', '/healthz', port=9400)[0], 60), 'the controller did not start: ' + open('restored.log').read()[-600:])
    time.sleep(3)
    must_fw('restore', 'controller-us-east', '--reason', 'fire', '--accept-data-loss', '--backup', backup)
    need(until(lambda: fw('hosts')[1].count('present') >= 3, 60, every=1), 'the hosts did not come back: ' + fw('hosts')[1])
