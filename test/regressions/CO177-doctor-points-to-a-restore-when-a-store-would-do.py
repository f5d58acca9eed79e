"""Every controller has rebooted with a whole disk, and the stores are still down. The controllers now wait for one store, but `doctor` advises to start
"the others", which all run, or to restore a backup. Right: its advice names a store. In the control one store is up."""
import glob, os, time

from harness.operations import CONTROLLERS, STORES, findings, fleet, service, ship, start, stop
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet(), apply(service()), ship('b1'), time.sleep(2)
    stop(*CONTROLLERS, *STORES[CONTROL:])
    for path in glob.glob('/run/fleetwave-controller*'):  # A reboot empties /run.
        os.remove(path)
    start(*CONTROLLERS), time.sleep(15)
    advice = [f['text'].partition('Next:')[2] for f in findings() if f['subject'] == 'majority']
    print(advice), show('doctor', lines=30)
    return any('restore' in text and 'store' not in text.replace('restore', '') for text in advice)


main(scenario)
