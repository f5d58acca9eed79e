"""A stop-first service has `max_unavailable: 1`, also in the backup. The controllers are lost while its hosts take turns to follow a rollback. At `keep`, all that were waiting
stop at once. Right: they go on one at a time. The control leaves the restore out."""
import time

from harness.operations import ADDRESSES, backup, expect, fleet, restore, service, ship, tell
from harness.rig import CONTROL, apply, get, main, must_fw, show, write


def scenario():
    fleet()
    apply(service(run_more=', replace: stop-first').replace('bake: 0s', 'bake: 0s, max_unavailable: 1'))
    ship('b1', before='time.sleep(9 * os.path.exists("/run/flags/slow"))'), ship('b2'), backup()
    write('/run/flags/slow', ''), must_fw('rollback', 'web', '--reason', 'bad'), time.sleep(1)
    if not CONTROL:
        restore(), tell('before keep'), show('keep', '--thaw')
    most, end = 0, time.time() + 35
    while time.time() < end:
        most = max(most, sum(get(address, timeout=0.5)[0] != 200 for address in ADDRESSES))
        time.sleep(0.3)
    print('most hosts that were down at once:', most), expect('b1')
    return most > 1


main(scenario)
