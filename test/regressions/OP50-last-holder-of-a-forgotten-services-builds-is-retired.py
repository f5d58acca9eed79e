"""A service is newer than the backup, and one store loses its disk with the controllers. That store is called healthy without the service's builds,
and the other, which has the only copies, can be retired. Right: that is refused, or they are copied. The control takes the backup afterwards."""
import os, time

from harness.operations import STORES, backup, findings, fleet, healthy, history, lose, restore, service, ship, start
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    apply(service(name='other', port=8081)), ship('o1', name='other'), backup()
    apply(service())
    for i in range(1, 5):
        ship(f'b{i}')
    first = history()[-1]['release']['build']
    if CONTROL:
        backup()
    lose(STORES[0]), restore(), start(STORES[0]), must_fw('keep', '--thaw'), time.sleep(20), healthy(STORES[0])
    print('doctor finds', findings())
    retired = show('hosts', 'retire', STORES[1], '--reason', 'replaced')[0] == 0
    return retired and not os.path.exists(f'fleet/data/{STORES[0]}/builds/{first}')


main(scenario)
