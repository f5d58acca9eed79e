"""The disk of --volumes hangs. A service that has no run.data and keeps nothing in its home crashes, and is never restarted.
CASE=rollback: it is rolled back instead, and keeps the bad build. Right: a home never blocks a switch, a restart or a rollback."""
import os

from harness.hosts import HOST, QUICK, crash, disk, hang, main, ship, small_fleet, stays_down
from harness.rig import CASE, CONTROL, apply, get, must_fw, show, until, web, web_service


def scenario():
    small_fleet('--volumes', disk('mnt'))
    web('build')
    apply(web_service(QUICK))
    ship('web', '1')
    ship('web', '2')
    hung = hang('elsewhere' if CONTROL else 'mnt')
    try:
        if CASE == 'rollback':
            must_fw('rollback', 'web', '--reason', 'test')
            back = until(lambda: get(HOST)[1] == '1', 60)
            print('It serves', get(HOST)[1])
            show('status')
            return not back
        crash()
        return stays_down()
    finally:
        os.close(hung)


main(scenario)
