"""After a restore the keys are rotated and retired. `keep` then discards every host's goal: it is refused for one service, and stops another that was first shipped
after the backup. Right: `keep` adopts what runs, or the keys wait for it."""
import time

from harness.operations import backup, fleet, restore, service, ship, tell
from harness.rig import CONTROL, apply, fw, main, show, until


def scenario():
    fleet()
    apply(service()), ship('b1'), apply(service(name='db', port=8081)), backup()
    ship('b2'), ship('d1', name='db')
    restore()
    if not CONTROL and show('keys', 'rotate')[0] == 0:
        until(lambda: fw('keys', 'retire')[0] == 0 or time.sleep(1), 30), show('keys'), time.sleep(5)
    code, _ = show('keep', '--thaw')
    time.sleep(8)
    return (code, tell('web'), tell('db', 8081)) != (0, ['b2'] * 3, ['d1'] * 3)


main(scenario)
