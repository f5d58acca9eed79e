"""A host is off while a build is rolled back and the relay is replaced. It boots with the controllers and the new relay in reach, takes itself for cut off, and starts the barred build.
Right: it asks the controllers for the relays before it does without a permit."""
import time

from harness.network import Fleet, PORT, play, say
from harness.rig import CONTROL, need, until


class OneRelayAtFirst(Fleet):
    def _connect(self, mtu):
        super()._connect(mtu)
        self.relays.remove('r2')


def scenario(f):
    def add_relay():
        token = f.must('', 'CreateToken', role='ROLE_RELAY', name='r2')['token']
        f.args['r2'] = ['relay', '--name', 'r2', '--token', token, '--region', 'east', '--advertise', f'{f.ip["r2"]}:{PORT}']
        f.start('r2')
        need(until(lambda: 'r2' in f.describe().get('linked', []), 30), 'r2 did not join')

    f.apply()
    f.settle('v1'), f.settle('v2')
    if CONTROL:
        add_relay()
    time.sleep(2)
    f.power_off('h1')
    if not CONTROL:
        add_relay()
    f.do('rollback', 'app', '--reason', 'bad')
    f.do('hosts', 'retire', 'r1', '--reason', 'replaced'), f.power_off('r1')
    f.start('h1')
    first = until(lambda: f.serves('h1'), 40)
    say('h1 first serves', first)
    say('h1 is on the goal:', f.all_serve('v1', 40))
    return first == 'v2'


play(scenario, kind=OneRelayAtFirst, controllers=1)
