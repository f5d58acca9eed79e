"""The controllers of 0.2.0 have their `raft` folder on a disk of its own. The conversion fails after it has marked the folder, so neither version starts any more.
Right: the log is converted, or the old version still runs on it."""
import os

from harness.operations import CONTROLLERS, old_fleet, service, ship, start, stop
from harness.rig import BINARY, CONTROL, apply, fw, main, must, need, until


def scenario():
    old_fleet()
    apply(service()), ship('b1')
    old, led = os.environ['PREVIOUS'], lambda: 'leads' in fw('controllers')[1]
    stop(*CONTROLLERS)
    for name in CONTROLLERS * (not CONTROL):
        os.rename(f'fleet/data/{name}/raft', f'disk-{name}'), os.mkdir(f'fleet/data/{name}/raft')
        must('mount', '--bind', f'disk-{name}', f'fleet/data/{name}/raft')
    start(*CONTROLLERS, binary=old)
    need(until(led, 40), 'the old version does not run so')
    for binary in BINARY, old:
        stop(*CONTROLLERS), start(*CONTROLLERS, binary=binary)
        if until(led, 25):
            return False
        print(open(f'fleet/logs/{CONTROLLERS[0]}.log').read().splitlines()[-1])
    return True


main(scenario)
