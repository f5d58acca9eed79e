"""A service was first shipped after the backup. `keep` runs while no relay or agent answers, and exits 0. Each agent that returns then stops its program.
Right: `keep` is refused without evidence, as it is for a service with a release on record."""
import time

from harness.operations import AGENTS, RELAYS, backup, ever, expect, fleet, restore, service, ship, start, stop, tell
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    apply(service()), backup(), ship('b1')
    away = [] if CONTROL else RELAYS + AGENTS
    stop(*away)
    restore()
    expect('b1', ended=False)
    show('keep', '--thaw')
    start(*away)
    stopped = ever('NOTHING', 20)
    time.sleep(3), tell('at the end')
    return stopped


main(scenario)
