"""A host enrols after a backup. After a restore from that backup its key cannot be revoked, and it goes on getting goals, permits and new builds.
Right: it is shut out, or can be."""
import shutil, time

from harness.network import PORT, play, say
from harness.rig import CONTROL, need, until


def scenario(f):
    f.apply()
    f.do('hosts', 'retire', 'h2', '--reason', 'its machine is needed'), f.power_off('h2'), f.wipe('h2'), shutil.rmtree('keys/h2')
    f.settle('v1')
    if not CONTROL:
        f.do('backup', 'fleet.backup')
    token = f.must('', 'CreateToken', role='ROLE_HOST', anyHost=True, ttlMs=3600000)['token']
    f.args['h2'] = ['agent', '--name', 'late', '--token', token, '--region', 'east', '--advertise', f'{f.ip["h2"]}:{PORT}']
    shutil.copytree('home/h2', 'home/late'), f.start('h2')
    need(until(lambda: f.serves('h2') == 'v1', 30), 'the new host does not serve')
    if CONTROL:
        f.do('backup', 'fleet.backup')
    f.power_off('c1'), f.wipe('c1'), f.start('c1'), time.sleep(4)
    f.do('restore', 'c1', '--reason', 'fire', '--accept-data-loss', '--backup', 'fleet.backup')
    need(until(lambda: f.fw('keep', '--thaw')[0] == 0, 30), 'no keep')
    f.fw('hosts', 'revoke', 'late', '--reason', 'stolen'), f.fw('hosts', 'retire', 'late', '--reason', 'stolen')
    f.settle('v2')
    got = until(lambda: f.serves('h2') == 'v2', 15)
    say('the newer host serves', f.serves('h2'))
    return got


play(scenario, controllers=1)
