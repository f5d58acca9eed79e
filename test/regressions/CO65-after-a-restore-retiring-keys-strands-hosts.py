"""A backup has a deleted service. After a restore and `keep`, the keys are rotated and retired. A host that has been off since before the delete can no longer use its relay, and stays on a build that is rolled back.
Right: it reconnects, and goes back."""
import time

from harness.network import play, restore_backup, say
from harness.rig import CONTROL


def scenario(f):
    f.must('', 'ApplyService', service={'name': 'gone', 'run': {'command': ['./prog']}})
    f.apply()
    f.settle('v1'), f.settle('v2')
    f.power_off('h1')
    if not CONTROL:
        f.must('', 'DeleteService', service='gone')
    f.do('backup', 'fleet.backup'), restore_backup(f), f.do('keep', '--thaw')
    f.do('keys', 'rotate')
    time.sleep(8)
    f.do('keys', 'retire')
    time.sleep(4)
    f.start('h1')
    time.sleep(8)
    f.do('rollback', 'app', '--reason', 'bad')
    back = f.all_serve('v1', 30)
    f.fw('hosts')
    say('hosts:', f.served())
    if not back:
        f.reboot('r1')
        say('a restart of the relay cures it:', bool(f.all_serve('v1', 15)))
    return not back


play(scenario, controllers=1, relays=1)
