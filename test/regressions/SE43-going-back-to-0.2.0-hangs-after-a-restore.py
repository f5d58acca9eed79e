"""A fleet is upgraded from 0.2.0, and restored once. Going back as the manual says then exits 0, but the old leader never begins its term: no relay or store is heard,
and no order is taken. Right: emptying the controllers and restoring the backup with the old version brings the fleet back."""
import os

from harness.operations import CONTROLLERS, backup, lose, old_fleet, order_restore, restore, service, ship, start_empty, upgrade_servers, use
from harness.rig import CONTROL, apply, fw, main, must_fw, need, show, until


def scenario():
    old_fleet()
    apply(service()), ship('b1'), backup()
    upgrade_servers()
    if not CONTROL:
        restore(), must_fw('keep', '--thaw')
    old = os.environ['PREVIOUS']
    lose(*CONTROLLERS), use(old), start_empty(*CONTROLLERS, binary=old)
    code, text = order_restore()
    need(code == 0, text)
    if until(lambda: fw('freeze', 'web', '--reason', 'test')[0] == 0, 40):
        return False
    show('freeze', 'web', '--reason', 'test'), show('doctor', lines=30)
    return True


main(scenario)
