"""While both stores are down a third is enrolled, takes the marks, and is retired. The two return with marks that do not name it, and vouch for a log that lacks a confirmed rollback. One disk is lost.
Right: the controllers wait, as they do if the marks name the retired store, or the retirement is refused."""
import time

from harness.network import Fleet, PORT, play, say
from harness.rig import CONTROL, need, until


class TwoStoresAtFirst(Fleet):
    def _connect(self, mtu):
        super()._connect(mtu)
        if not CONTROL:
            self.stores.remove('s3')


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    leader, wiped, early = f.roles()
    time.sleep(1)
    f.power_off('s1', 's2')
    if not CONTROL:
        token = f.must('', 'CreateToken', role='ROLE_STORE', name='s3')['token']
        f.args['s3'] = ['store', '--name', 's3', '--token', token, '--region', 'south', '--advertise', f'{f.ip["s3"]}:{PORT}']
        f.start('s3')
    need(until(lambda: 's3' in f.describe().get('linked', []), 30), 's3 did not join')
    time.sleep(2)
    f.power_off(early)
    f.do('rollback', 'app', '--reason', 'bad')
    need(f.all_serve('v1'), 'the hosts did not go back')
    f.call(leader, 'ChangeNode', {'key': 'k', 'name': 's3', 'action': 'ACTION_RETIRE', 'reason': 'the others are coming back'}, 8)
    say('the stores are now', [n['name'] for n in f.describe()['servers'] if n['role'] == 'ROLE_STORE'])
    time.sleep(2)
    f.power_off(leader, wiped), f.wipe(wiped)
    f.start(wiped, early, 's1', 's2')
    moved = until(lambda: 'v2' in f.served().values(), 30)
    f.fw('controllers')
    say('hosts:', f.served())
    return moved


play(scenario, kind=TwoStoresAtFirst, stores=3)
