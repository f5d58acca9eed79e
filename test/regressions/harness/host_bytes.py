"""Builds that are large enough to be held in memory, for the fleet of the module `hosts`."""
import glob
import os
import random
import subprocess
import time
from typing import Any

from harness import hosts
from harness.hosts import HOST, read
from harness.rig import BINARY, PYTHON, fw, get, must, must_fw, need, until, web, write


def own_shm(size: str = '4g') -> None:
    """Gives this script a /dev/shm of its own, so that it leaves nothing in the machine's."""
    must('mount', '-t', 'tmpfs', '-o', f'size={size}', 'shm', '/dev/shm')


def bulk(folder: str, version: str, megabytes: int = 80) -> None:
    """Writes `version` and `bulk`. The latter begins with the version, and is otherwise the same every time."""
    write(f'{folder}/version', version)
    with open(f'{folder}/bulk', 'wb') as f:
        f.write(version.encode().ljust(64) + random.Random(1).randbytes(megabytes << 20))


def in_memory() -> list[str]:
    """Returns the versions of the builds that the host has in /dev/shm."""
    return sorted(read(path) for path in glob.glob('/dev/shm/fleetwave-builds-*/*/tree/version'))


def search_stack(reads: str = '{}', run_more: str = '', more: str = hosts.QUICK) -> str:
    """Is a service file with the data service `index`, and its reader `web`."""
    return (f'- name: index\n  readers: web\n  {hosts.QUICK}'
            f'- name: web\n  run: {{command: {PYTHON} app.py, listen: ":8080", health: {{http: /up, start_timeout: 8s}}, reads: {{index: {reads}}}{run_more}}}\n  {more}')


def ship_index(version: str, megabytes: int = 80) -> None:
    bulk('index', version, megabytes)
    must_fw('ship', 'index', 'index')


def reader(version: str) -> str:
    """Writes a web program that answers with its own version and that of its data, as in `c1 i2`. Returns its folder."""
    web('build', version, before='link = os.environ["DATA_INDEX"]; version += " " + open(link + "/version").read()')
    return 'build'


def serves(text: str, seconds: float) -> bool:
    began = time.time()
    found = until(lambda: get(HOST, timeout=1)[1] == text, seconds)
    print(f'after {time.time() - began:.0f} s the host answers {get(HOST, timeout=1)[:2]}')
    return bool(found)


def restart_agent(**more: Any) -> None:
    hosts.stop('h1')
    hosts.start('h1', **more)
    time.sleep(5)
    need(until(lambda: '1 of 1 ' in fw('doctor')[1], 60), 'the host did not come back')


def order(*args: str) -> None:
    """Gives an order, and does not wait for its end."""
    client = subprocess.Popen([BINARY, *args], stdout=open('order.log', 'w'), stderr=subprocess.STDOUT)
    until(lambda: client.poll() is not None, 6)
    print('$ fleetwave', *args, f'   [exit {client.poll()}]\n' + read('order.log')[-600:])
    need(client.poll() in (None, 0, 3), 'the order was not taken')


def large_web(version: str, megabytes: int = 70, **program: str) -> str:
    """Writes a web program with a large file, and returns its folder."""
    web('build', version, **program)
    bulk('build', version, megabytes)
    return 'build'


def available_memory(gigabytes: int) -> None:
    """Has this script's /proc/meminfo say that so much of 16 GB is available, without taking any."""
    first = not os.path.exists('meminfo')
    with open('meminfo', 'w' if first else 'r+') as f:
        f.write(f'MemTotal: {16 << 20:12} kB\nMemFree: {gigabytes << 20:12} kB\nMemAvailable: {gigabytes << 20:12} kB\n')
    if first:
        must('mount', '--bind', 'meminfo', '/proc/meminfo')


def own_disk(megabytes: int) -> str:
    """Gives the host a disk of its own, and returns its --data."""
    os.makedirs('h1/disk')
    must('mount', '-t', 'tmpfs', '-o', f'size={megabytes}m,mode=755', 'disk', 'h1/disk')
    return 'h1/disk/data'
