"""A host with `front: kernel` is drained, and its agent is started again. The service stays down there for a minute, with "address already in use".
Right: it serves again within seconds, as behind the other fronts."""
import time

from harness.operations import AGENTS, expect, fleet, served, service, ship, start, stop
from harness.rig import CONTROL, apply, main, must_fw, show, until


def scenario():
    fleet()
    apply(service(run_more=f', front: {"tcp" if CONTROL else "kernel"}')), ship('b1')
    time.sleep(2)
    for _ in range(20):  # The program closes some of these connections first.
        expect('b1', ended=False)
    stop(AGENTS[0]), must_fw('drain', '--data', f'fleet/data/{AGENTS[0]}'), start(AGENTS[0])
    if until(lambda: served()[0] == 'b1', 40):
        return False
    show('status', 'web', lines=20)
    return True


main(scenario)
