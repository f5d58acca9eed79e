"""A service is newer than the backup. After the restore `keep` does not mention it, and `keys retire` is accepted. Its hosts' goal can then never be
adopted: `keep` says that running nodes gave no answer. Right: the retirement is refused, or `keep` works. The control leaves the keys alone."""
import time

from harness.operations import backup, findings, fleet, restore, service, ship
from harness.rig import CONTROL, apply, fw, main, must_fw, show, until


def scenario():
    fleet()
    apply(service(name='other', port=8081)), ship('o1', name='other'), backup()
    apply(service()), ship('b1'), ship('b2')
    restore(), show('keep', '--thaw'), print('doctor finds', findings())
    if not CONTROL:
        must_fw('keys', 'rotate')
        until(lambda: fw('keys', 'retire')[0] == 0 or time.sleep(1), 30)
    apply(service())
    return show('keep', 'web', '--thaw')[0] != 0


main(scenario)
