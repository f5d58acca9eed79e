"""After a restore, and before `keep`, a secret is set anew. It gets a lower version than the lost one that hosts have. It reaches all hosts, and the next build is rolled back
during its bake. Hosts return to the replaced value. Right: they keep the new one. The control sets the secret after `keep`."""
import time

from harness.operations import backup, ever, expect, fleet, restore, secret, service, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet(), secret('p1'), apply(service(env='PW: {secret: PW}')), ship('b1'), backup()
    for value in ('p2', 'leaked'):
        secret(value), expect('b1 PW=' + value)
    restore()
    if CONTROL:
        must_fw('keep', '--thaw'), print(secret('new'))
    else:
        print(secret('new')), show('keep', '--thaw')
    expect('b1 PW=new')
    apply(service(env='PW: {secret: PW}', bake='5m'), '--hold'), ship('b2', '--detach'), expect('b2 PW=new', ended=False), time.sleep(4)
    show('rollback', 'web', '--reason', 'bad')
    returned = ever('PW=leaked', 10)
    time.sleep(20), tell('later')
    return returned


main(scenario)
