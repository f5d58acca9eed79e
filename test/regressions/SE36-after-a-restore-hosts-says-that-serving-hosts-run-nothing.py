"""After a restore, while the operator must choose what to keep, `hosts` says "runs nothing" of every host that serves a build from after the backup.
Right: it names the build, or says that it is not on record."""
import time

from harness.operations import backup, expect, fleet, restore, service, ship
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    apply(service()), ship('b1'), backup(), ship('b2')
    if CONTROL:
        backup()
    restore(), time.sleep(5)
    expect('b2')
    show('status')
    return 'runs nothing' in show('hosts')[1]


main(scenario)
