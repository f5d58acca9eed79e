"""Part of U42. A host's disk hangs, and its program, which logs a line each second, serves on. Then its supervisor is killed. One of its threads waits for the disk,
so it keeps its lock, no successor starts, and no client is served until the disk is back. Right: a successor takes the sound program over, as it does in CASE=quiet, where nothing is logged.
CONTROL=1 has a sound disk.
"""
import contextlib
import glob
import time

from harness.network import frozen_disk, machines, play, say
from harness.rig import CASE, CONTROL, need, until


def scenario(f):
    f.run = {} if CASE == 'quiet' else {'command': ['/bin/sh', '-c', 'while sleep 1; do echo alive; done & exec ./prog']}
    f.apply(), f.settle('v1'), time.sleep(3)
    old = f.supervisor('h1')
    with contextlib.nullcontext() if CONTROL else frozen_disk(f, 'h1'):
        time.sleep(5), need(f.serves('h1'), 'the host does not serve before the kill')
        f.send([old], 9), time.sleep(2)
        say('the supervisor has these threads left:', [machines.read(f'{t}/wchan') for t in glob.glob(f'/proc/{old}/task/*')])
        down = not until(lambda: f.serves('h1'), 45)
        say('hosts serve', f.served()), f.fw('hosts')
    say('with a sound disk, hosts serve', f.all_serve('v1') and f.served())
    return down


play(scenario, disks='h')
