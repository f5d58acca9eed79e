"""A single controller returns with an old disk, is overruled, and loses power within two seconds. It comes back without the freeze, and sends every host to a build that had been rolled back.
Right: hosts stay as they are until `keep`."""
import time

from harness.network import background, play, say
from harness.rig import CONTROL, need, until


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    f.power_off('c1'), f.snapshot('c1'), f.start('c1'), f.rejoined('c1')
    f.do('rollback', 'app', '--reason', 'bad')
    f.settle('v3')
    f.power_off('c1'), f.go_back('c1'), f.start('c1')
    time.sleep(6)
    f.fw('controllers')
    background(f.fw, 'overrule', 'c1', '--reason', 'old disk', '--accept-data-loss')
    need(until(f.leader, 20), 'the overrule made no leader')
    time.sleep(8 if CONTROL else 0.3)
    f.reboot('c1')
    moved = until(lambda: 'v2' in f.served().values(), 25)
    f.fw('status', 'app')
    say('hosts:', f.served())
    return moved


play(scenario, controllers=1)
