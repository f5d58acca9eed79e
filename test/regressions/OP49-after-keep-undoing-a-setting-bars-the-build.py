"""After the backup a build ships, and then a setting. After the restore and `keep`, a rollback that is meant for the setting bars the sound build.
With CASE=secret the last change is a secret. Right: the setting goes back, or the order is refused. The control takes the backup afterwards."""
import time

from harness.operations import backup, expect, fleet, restore, secret, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    secret('p1'), apply(service(env='PW: {secret: PW}')), ship('b1'), backup()
    ship('b2')
    if CASE == 'secret':
        secret('p2'), expect('b2 PW=p2')
    else:
        apply(service(env='A: "1", PW: {secret: PW}')), expect('b2 A=1 PW=p1')
    if CONTROL:
        backup()
    restore(), must_fw('keep', '--thaw'), show('rollback', 'web', '--reason', 'undo the last change'), time.sleep(10)
    return any(text.startswith('b1') for text in tell('after the rollback'))


main(scenario)
