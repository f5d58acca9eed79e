"""One host was down when a build was rolled back, after the backup. After a restore it is the first to return, and `keep` sends the other hosts to the barred build.
Right: a plain `keep` changes nothing that hosts run, so it is refused while most of them have not been heard."""
import time

from harness.operations import AGENTS, RELAYS, backup, expect, fleet, restore, served, service, ship, start, stop, tell
from harness.rig import CONTROL, apply, main, must_fw, show, until


def scenario():
    fleet()
    apply(service()), ship('good'), ship('bad'), backup()
    if not CONTROL:
        stop(AGENTS[2])
    must_fw('rollback', 'web', '--reason', 'bad build')
    expect('good', 'good', 'good' if CONTROL else 'bad')
    stop(*RELAYS, *AGENTS)
    restore()
    start(AGENTS[2]), time.sleep(3)
    show('keep', '--thaw')
    start(*RELAYS, *AGENTS[:2])
    until(lambda: served()[:2] == ['bad'] * 2, 20)
    return 'bad' in tell('at the end')[:2]


main(scenario)
