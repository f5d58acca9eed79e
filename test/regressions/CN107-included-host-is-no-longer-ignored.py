"""A dead host is out of the count by rollout.ignore_silent. During a rollout it is excluded, and included again. It is now counted although the rule still
ignores it, so the rollout waits for it until its deadline. Right: it is ignored as before. The control leaves the two orders out."""
import time

from harness.operations import AGENTS, fleet, idle, service, ship, stop
from harness.rig import CONTROL, apply, main, must_fw, need, show, until


def scenario():
    fleet()
    apply(service(bake='8s, ignore_silent: {after: 10s, max: 1}')), ship('b1')
    stop(AGENTS[2])
    need(until(lambda: 'stopped counting' in must_fw('audit') or time.sleep(1), 90), 'the host was not ignored')
    ship('b2', '--detach')
    if not CONTROL:
        must_fw('hosts', 'exclude', AGENTS[2], '--reason', 'it is dead'), must_fw('hosts', 'include', AGENTS[2])
    ended = until(lambda: idle() or time.sleep(1), 60)
    show('status', 'web')
    return not ended


main(scenario)
