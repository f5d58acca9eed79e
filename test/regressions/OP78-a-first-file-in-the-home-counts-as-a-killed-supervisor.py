"""A sound build is the first to make a file in its home as it starts. Every host stops it, in order to start it alone, and reports it as failed, since
"its supervisor was killed". None was. Right: no failure is reported. The control's first build has made that file already."""
import time

from harness.operations import AGENTS, expect, fleet, patient, ship, store
from harness.rig import CONTROL, apply, fw, main, show, until, with_home


def scenario():
    with_home('data')
    fleet(), apply(patient()), ship(store('b1') if CONTROL else 'b1')
    ship(store('b2', seconds=8), '--detach')
    reported = until(lambda: 'supervisor was killed' in fw('hosts')[1] + fw('hosts', 'show', AGENTS[0])[1].replace('\n', ' ') or time.sleep(0.5), 6)
    show('status', 'web'), expect('b2')
    return bool(reported) or 'failure' in show('hosts', 'show', AGENTS[0])[1]


main(scenario)
