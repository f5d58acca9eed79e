"""A single-use token for an admin is used after a backup. After a restore from that backup it makes a second admin.
Right: a token that has been used stays used."""
import time

from harness.network import play
from harness.rig import CONTROL, need


def scenario(f):
    token = f.must('', 'CreateToken', role='ROLE_ADMIN', name='second', ttlMs=3600000)['token']
    f.do('backup', 'fleet.backup')
    f.do('login', 'second', '--token', token, identity='keys/first-use')
    need(f.fw('login', 'second', '--token', token, identity='keys/second-use')[0] != 0, 'the token is not for a single use')
    f.power_off('c1')
    if CONTROL:
        f.start('c1')
    else:
        f.wipe('c1'), f.start('c1'), time.sleep(4)
        f.do('restore', 'c1', '--reason', 'fire', '--accept-data-loss', '--backup', 'fleet.backup')
    f.get('ListAudit')
    time.sleep(3)
    f.fw('login', 'second', '--token', token, identity='keys/third-use')
    return f.fw('limits', 'set', '--host', '1', identity='keys/third-use')[0] == 0


play(scenario, controllers=1, hosts=1)
