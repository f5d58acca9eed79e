"""A region with a controller and a relay is cut off during a rollback. The other controllers and their relay are then lost for good. After the restore, `hosts retire` of that relay
makes the leader take the stale relay's word, and every host goes to the build that was rolled back. Right: hosts stay as they are until `keep`."""
import time

from harness.network import play, say
from harness.rig import CONTROL, need, until


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    leader, other, stale = f.roles()
    with f.split([stale, 'r2']):
        time.sleep(1)
        f.do('rollback', 'app', '--reason', 'bad')
        need(f.all_serve('v1'), 'the hosts did not go back')
        f.power_off(leader, other, 'r1')
    time.sleep(4)
    f.do('restore', stale, '--reason', 'fire', '--accept-data-loss')
    need(not until(lambda: 'v2' in f.served().values(), 10), 'the restore alone moved hosts')
    if not CONTROL:
        f.do('hosts', 'retire', 'r1', '--reason', 'burnt')
    moved = until(lambda: 'v2' in f.served().values(), 25)
    time.sleep(2)
    say('the audit record ends with', [record['what'] for record in f.get('ListAudit', limit=2)['records']])
    say('hosts:', f.served())
    return moved


play(scenario)
