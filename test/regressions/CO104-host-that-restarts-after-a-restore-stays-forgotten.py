"""A host that is newer than the backup hears of the restore from its relay, and its agent restarts before it has reached a controller. It never comes back on record.
The control leaves the restart out."""
import shutil, time

from harness.network import PORT, play, restore_backup
from harness.rig import CONTROL, need, until


def scenario(f):
    f.apply()
    f.do('hosts', 'retire', 'h2', '--reason', 'its machine is needed'), f.power_off('h2'), f.wipe('h2'), shutil.rmtree('keys/h2')
    f.settle('v1'), f.do('backup', 'fleet.backup')
    token = f.must('', 'CreateToken', role='ROLE_HOST', anyHost=True, ttlMs=3600000)['token']
    f.args['h2'] = ['agent', '--name', 'late', '--token', token, '--region', 'east', '--advertise', f'{f.ip["h2"]}:{PORT}']
    shutil.copytree('home/h2', 'home/late'), f.start('h2')
    need(until(lambda: f.serves('h2') == 'v1', 30), 'the new host does not serve')
    with f.split(['h2'], f.controllers):
        restore_backup(f)
        if not CONTROL:
            f.kill('h2'), f.start('h2')
    need(until(lambda: f.fw('keep', '--thaw')[0] == 0, 30), 'no keep')
    until(lambda: 'late' in f.fw('hosts', lines=0)[1] or time.sleep(1), 60)
    f.fw('hosts', 'revoke', 'late', '--reason', 'stolen'), f.fw('hosts', 'retire', 'late', '--reason', 'stolen')
    f.settle('v2')
    return until(lambda: f.serves('h2') == 'v2', 15)


play(scenario, controllers=1)
