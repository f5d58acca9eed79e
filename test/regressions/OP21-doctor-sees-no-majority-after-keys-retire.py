"""A key that is used only for `doctor` does not renew. After `keys retire` it reports that no controller votes, and points to `restore`, though the fleet is sound.
Right: it renews, as other commands do. The control runs `status` with that key first."""
import time

from harness.operations import fleet, operator, rotate_and_retire
from harness.rig import CONTROL, fw, main, need, show, until


def scenario():
    fleet()
    key = operator('monitor')
    rotate_and_retire(), time.sleep(6)
    need(until(lambda: fw('history')[0] == 0, 30), 'no leader')
    if CONTROL:
        fw('status', *key)
    return any('0 of 3 controllers vote' in show('doctor', *key, lines=20)[1] for _ in range(2))


main(scenario)
