"""A controller with a stale log is restored, and loses power within two seconds. It comes back without the freeze of a restore, and sends every host to a build that had been rolled back.
Right: hosts stay as they are until `keep`."""
import time

from harness.network import background, play, say
from harness.rig import CONTROL, need, until


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    leader, other, stale = f.roles()
    f.power_off(stale)
    f.do('rollback', 'app', '--reason', 'bad')
    f.settle('v3')
    f.power_off(leader, other), f.start(stale)
    time.sleep(4)
    background(f.fw, 'restore', stale, '--reason', 'fire', '--accept-data-loss')
    need(until(lambda: f.ask('Describe', at=stale).get('voters') == [stale], 20), 'the restore did not begin')
    time.sleep(8 if CONTROL else 0.3)
    f.reboot(stale)
    moved = until(lambda: 'v2' in f.served().values(), 25)
    f.fw('status', 'app')
    say('hosts:', f.served())
    return moved


play(scenario)
