"""The agents of a fleet of 0.4.0 ($RELEASED) are upgraded. A service with a `run.user` and `stop-first` then saves its first files in $HOME. Its file has no
key that 0.4.0 lacks. After `rollback fleetwave-agent` the next ship starts it on another, empty home. The first one stays hidden after the next upgrade too.
Right: the program keeps its home, or the rollback is refused. The control has no `run.user`."""
import time

from harness.operations import ONE_HOST, add_user, ledger, put, released_fleet, service, ship, start, stop, upgrade_agents, upgrade_in_turn, words
from harness.rig import CONTROL, apply, fw, main, need, show, until

HOST = 'us-east-1'


def scenario():
    add_user('keeper'), released_fleet()
    apply(service(more=ONE_HOST, run_more=', replace: stop-first' + ', user: keeper' * (not CONTROL)))
    ship('b1', handle=ledger('HOME'))
    upgrade_in_turn(), upgrade_agents()
    ship('b2', handle=ledger('HOME')), put('one')
    need(words('under the new agent') == ['one'], 'the write is not there')
    if show('rollback', 'fleetwave-agent', '-m', 'it has a fault')[0]:
        return False
    need(until(lambda: 'Agent 0.4.0' in ' '.join(fw('hosts', 'show', HOST)[1].split()), 60, every=1), 'the agent did not go back')
    time.sleep(5), ship('b3', handle=ledger('HOME'))
    found = words('after the rollback and a ship')
    put('two'), stop(HOST), start(HOST), time.sleep(8), ship('b4', handle=ledger('HOME'))
    words('with the new package')
    return found is not None and 'one' not in found


main(scenario)
