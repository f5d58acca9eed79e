"""A service was deleted before the backup, and created again since. After a restore on one controller it runs on, until that controller's machine reboots.
Right: restarting a node stops no program."""
import glob, os, time

from harness.operations import CONTROLLERS, backup, ever, expect, fleet, restore, service, ship, start, stop, tell
from harness.rig import CONTROL, apply, main, must_fw, need, show


def scenario():
    fleet()
    apply(service()), must_fw('delete', 'web', '--reason', 'start again')
    backup()
    apply(service()), ship('b1')
    restore(controllers=CONTROLLERS[:1]), show('keep', '--thaw')
    time.sleep(3)
    expect('b1', ended=False)
    stop(CONTROLLERS[0])
    if not CONTROL:  # A reboot empties /run.
        records = list(filter(os.path.isfile, glob.glob('/run/fleetwave*')))
        need(records, 'no boot records')
        list(map(os.remove, records))
    start(CONTROLLERS[0])
    stopped = ever('NOTHING', 25)
    time.sleep(3), tell('at the end')
    return stopped


main(scenario)
