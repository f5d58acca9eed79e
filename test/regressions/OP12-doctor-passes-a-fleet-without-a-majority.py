"""Just after two of three controllers have died, `doctor` sees that they are dead, says "Rollouts go on, with 1 of 3 controllers voting", and exits with 0.
Right: a PROBLEM. The control waits until the leader has stepped down."""
import os, signal, time

from harness.operations import CONTROLLERS, fleet, leader, pids, service, ship
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    apply(service()), ship('b1'), time.sleep(8)
    for name in set(CONTROLLERS) - {leader()}:
        os.kill(pids(name)[0], signal.SIGKILL)
    time.sleep(8 if CONTROL else 0.05)
    return show('doctor', lines=30)[0] == 0


main(scenario)
