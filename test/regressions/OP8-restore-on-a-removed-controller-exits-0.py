"""The first admin's key and one controller's folder are kept offline, as the manual says. That controller is later replaced. After a disaster `restore`
with those two exits with 0, though the backup itself revokes that controller, and no relay or store ever connects. Right: it works, or is refused and says why."""
import os, shutil, time

from harness.operations import CONTROLLERS, add_controller, backup, findings, fleet, lose, order_restore, service, ship, start_empty
from harness.rig import CONTROL, apply, fw, main, must_fw, need, until


def scenario():
    fleet()
    kept = CONTROLLERS[0]
    apply(service()), ship('b1')
    shutil.copytree('fleet/identities/admin', 'safe/admin'), shutil.copytree(f'fleet/identities/{kept}', 'safe/controller')
    add_controller('c4', '127.74.1.4')
    print(must_fw('controllers', 'promote', 'c4', '--replacing', CONTROLLERS[1] if CONTROL else kept))
    backup(), lose(*CONTROLLERS, 'c4')
    shutil.rmtree(f'fleet/identities/{kept}'), shutil.copytree('safe/controller', f'fleet/identities/{kept}')
    os.environ['FLEETWAVE_IDENTITY'] = 'safe/admin'
    start_empty(kept)
    code, text = order_restore()
    print(f'restore exits with {code}: {text}')
    if code:
        need(not CONTROL, 'the restore failed')
        return False
    heard = until(lambda: fw('keep', '--thaw')[0] == 0 or time.sleep(2), 45)
    print(*(f['text'] for f in findings() if f['level'] == 'PROBLEM'), sep='\n')
    return not heard


main(scenario)
