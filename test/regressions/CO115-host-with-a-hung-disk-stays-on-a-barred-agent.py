"""A host's disk hangs, and an upgrade is rolled back. The host reports, and follows the rollback of a program, but stays on the barred agent.
The control has no fault. CASE=full_disk and CASE=read_only_disk are other faults.

A number after the binary's path is how many seconds to wait; 630 outlasts the promised ten minutes.
"""
import contextlib, sys, time

from harness.network import DISK_FAULTS, play, say, upgrade
from harness.rig import CASE, CONTROL, until

PATIENCE = int(sys.argv[2]) if sys.argv[2:] and sys.argv[2].isdigit() else 60


def scenario(f):
    f.apply(), f.settle('v1'), f.settle('v2'), upgrade(f, 'bad-agent'), time.sleep(3)
    with contextlib.nullcontext() if CONTROL else DISK_FAULTS[CASE or 'frozen_disk'](f, 'h1'):
        f.do('rollback', 'fleetwave-agent', '--reason', 'bad'), time.sleep(8), f.do('rollback', 'app', '--reason', 'bad')
        back = until(lambda: time.sleep(1) or f.agent_of('h1') != 'bad-agent', PATIENCE)
        followed = f.all_serve('v1', 60)
        say('agents:', {h: f.agent_of(h) for h in f.hosts}, 'programs:', f.served()), f.fw('hosts')
    return not back or not followed


play(scenario, disks='h')
