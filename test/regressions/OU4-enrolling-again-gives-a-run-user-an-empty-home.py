"""Under 0.4.0 ($RELEASED), a program with a `run.user` keeps its files in that user's home, which the upgrade makes data. The host is then enrolled again,
by emptying its identity folder as the runbook says. At the next ship the program starts on a new, empty home, serves and succeeds, and nothing says so.
With CASE=off the machine is shut down for that, and starts empty at once. With CASE=emptied the host keeps its key, and only gets the new package and an empty --data
together. Right: the program gets its home, or is not started. The control only restarts the agent."""
import shutil
import time

from harness.operations import (ONE_HOST, add_user, enrol, findings, ledger, put, released_fleet, service, ship, shut_down, start, stop, upgrade_agents,
                                upgrade_in_turn, words)
from harness.rig import CASE, CONTROL, apply, main, need, show

HOST = 'us-east-1'


def scenario():
    add_user('keeper'), released_fleet()
    apply(service(more=ONE_HOST, run_more=', user: keeper, replace: stop-first'))
    ship('b1', handle=ledger('HOME')), put('one')
    upgrade_in_turn()
    if CASE == 'emptied':
        shut_down(HOST)
        if not CONTROL:
            shutil.rmtree(f'fleet/data/{HOST}')
        start(HOST), time.sleep(8), ship('b2', handle=ledger('HOME'))
        return words('afterwards') == []
    upgrade_agents()
    stop(HOST), start(HOST), time.sleep(5)  # the new package
    ship('b2', handle=ledger('HOME')), put('two')
    need(words('after the upgrade') == ['one', 'two'], 'the upgrade has lost the home')

    shut_down(HOST) if CASE == 'off' else stop(HOST)
    if not CONTROL:
        enrol(HOST, '--any-host')
    start(HOST), time.sleep(8)
    if CASE != 'off':
        ship('b3', handle=ledger('HOME'))
    found = words('afterwards')
    show('status', 'web'), print('doctor finds', findings())
    return found is not None and found != ['one', 'two']


main(scenario)
