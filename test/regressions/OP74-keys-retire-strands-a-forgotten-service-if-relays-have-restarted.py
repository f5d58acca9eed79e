"""The service db is newer than the backup, and the relays have restarted, as in any power cut. `keys retire` exits with 0 although hosts run db. `keep db` then says for good
that those hosts give no answer. Right: `keys retire` is refused, or `keep` works. The control's relays stay up."""
import time

from harness.operations import CONTROLLERS, RELAYS, backup, fleet, lose, restore, service, ship, start, stop, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet(), apply(service()), ship('b1'), backup()
    db = service(name='db', port=8081)
    apply(db), ship('d1', name='db'), lose(*CONTROLLERS)
    if not CONTROL:
        stop(*RELAYS), start(*RELAYS)
    restore(lost=False), must_fw('keep', '--thaw'), must_fw('keys', 'rotate'), time.sleep(10), show('keys', 'retire')
    apply(db), time.sleep(5), tell('db', 8081)
    return show('keep', 'db', '--thaw')[0] != 0


main(scenario)
