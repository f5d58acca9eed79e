"""A host is off during a rollback. The fleet is later restored from a backup that has the rollback, and its relays reboot. The host boots, reaches the leader, gets no goal, and starts the barred build.
Right: it does not start a build that the leader knows to be barred."""
import time

from harness.network import play, say
from harness.rig import CONTROL, need, until


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    time.sleep(1)
    f.power_off('h1')
    f.do('rollback', 'app', '--reason', 'bad')
    need(until(lambda: f.serves('h2') == 'v1', 30), 'h2 did not go back')
    f.do('backup', 'fleet.backup')
    f.power_off('c1'), f.wipe('c1')
    if not CONTROL:
        f.reboot(*f.relays)
    f.start('c1'), time.sleep(4)
    f.do('restore', 'c1', '--reason', 'fire', '--accept-data-loss', '--backup', 'fleet.backup')
    time.sleep(4)
    f.start('h1')
    first = until(lambda: f.serves('h1'), 35)
    say('hosts present:', f.describe().get('presentHostCount'), 'hosts:', f.served())
    return first == 'v2'


play(scenario, controllers=1)
