"""A fleet was once restored, and kept. Later a service is deleted while a host is off, and its file is applied again. After the servers have restarted, the host returns, and runs the deleted
service's program for good. With CASE=keys the delete comes before the backup, and the keys are rotated and retired (see CO65). Right: the host stops it, as in a fleet that was never restored."""
import time

from harness.network import play, restore_backup, say
from harness.rig import CASE, CONTROL, need, until


def scenario(f):
    f.must('', 'ApplyService', service={'name': 'other', 'run': {'command': ['./prog']}})
    f.apply()
    f.settle('v1')

    def delete():
        f.power_off('h1')
        f.must('', 'DeleteService', service='app')
        need(until(lambda: not f.serves('h2'), 30), 'h2 did not stop')
    if CASE == 'keys':
        delete()
    if not CONTROL:
        f.do('backup', 'fleet.backup'), restore_backup(f), f.do('keep', '--thaw')
    if CASE == 'keys':
        f.do('keys', 'rotate')
        time.sleep(8)
        f.do('keys', 'retire')
    else:
        delete()
        time.sleep(3)
        f.apply()
        f.reboot('c1', 'r1'), f.rejoined('c1')
    f.start('h1')
    time.sleep(35)
    f.fw('status'), f.fw('hosts'), f.fw('doctor')
    say('hosts:', f.served())
    return f.serves('h1')


play(scenario, controllers=1, relays=1)
