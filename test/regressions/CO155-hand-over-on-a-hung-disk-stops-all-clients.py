"""A host's disk hangs, and its program, which logs a line each second, serves on. Then its supervisor is due to follow the agent's version.
The old one cannot exit, the new one waits for that, and no client is served until the disk is back. The control's disk is sound.

Here an upgrade is rolled back during the fault, since a hand-over follows its agent at once.
In CASE=quiet the program logs nothing, and the fault does not show.
"""
import contextlib, glob, time

from harness.network import frozen_disk, machines, play, say, upgrade
from harness.rig import CASE, CONTROL, need, until


def scenario(f):
    f.run = {} if CASE == 'quiet' else {'command': ['/bin/sh', '-c', 'while sleep 1; do echo alive; done & exec ./prog']}
    upgrade(f, 'agent'), f.apply(), f.settle('v1'), time.sleep(5)
    old = f.supervisor('h1')
    with contextlib.nullcontext() if CONTROL else frozen_disk(f, 'h1'):
        time.sleep(5), need(f.serves('h1'), 'the host does not serve before the hand-over')
        f.do('rollback', 'fleetwave-agent', '--reason', 'bad', lines=1)
        need(until(lambda: f.agent_of('h1') == 'installed', 90), 'the agent did not go back')
        until(lambda: time.sleep(1) or f.supervisor('h1') != old, 190)
        say('the old supervisor has these threads left:', [machines.read(f'{t}/wchan') for t in glob.glob(f'/proc/{old}/task/*')])
        down = not until(lambda: f.serves('h1'), 45)
        say('hosts serve', f.served()), f.fw('hosts')
    say('with a sound disk, hosts serve', f.all_serve('v1') and f.served())
    need(until(lambda: f.supervisor('h1') != old, 60), 'there was no hand-over once the disk was back')
    return down


play(scenario, disks='h')
