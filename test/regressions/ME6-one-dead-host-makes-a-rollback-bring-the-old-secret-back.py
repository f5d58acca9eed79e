"""A new secret is set, and a build goes out while one host's agent is down. The other hosts are healthy with both. `rollback` puts them back on the
old secret, and they stay there. Right: secrets do not go back with code. In the control no agent is down."""
import time

from harness.operations import AGENTS, expect, fleet, secret, served, service, ship, stop, tell
from harness.rig import CONTROL, apply, main, need, show, until


def scenario():
    fleet()
    secret('old'), apply(service('PW: {secret: PW}')), ship('b1')
    secret('new'), expect('b1 PW=new'), apply(service('PW: {secret: PW}', bake='5m'))
    if not CONTROL:
        stop(AGENTS[2])
    ship('b2', '--detach')
    need(until(lambda: served()[:2] == ['b2 PW=new'] * 2, 20), 'the rollout did not begin')
    time.sleep(3)
    need(show('rollback', 'web', '--reason', 'bad build')[0] == 0, 'refused')
    time.sleep(15)
    show('status', 'web', lines=25)
    return 'b1 PW=old' in tell('at the end')[:2]


main(scenario)
