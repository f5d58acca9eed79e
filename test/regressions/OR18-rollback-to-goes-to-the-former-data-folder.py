"""`rollback --to` a build from before a change of `run.data` starts it on the former folder. The writes that were confirmed since are gone from the service.
Right: "data is never rolled back": the build gets the present folder, or the order is refused."""
from harness.orders import STORE, await_served, change, rollouts, served, service, ship
from harness.rig import CONTROL, apply, main, need, show, start_fleet


def scenario():
    hosts = start_fleet()
    file = lambda folder, more='': service(f', replace: stop-first, data: {folder}{more}')
    apply(file('new' if CONTROL else 'old', ', env: {A: b}'))
    ship(1, handle=STORE)
    build = rollouts()[0]['release']['build']
    ship(2, handle=STORE), change(file('new')), ship(3, handle=STORE)
    need(served(hosts, '/put/confirmed') == ['saved'] * 3, 'no write')
    if show('rollback', 'web', '--to', build[:12])[0] == 4:
        return False
    await_served(hosts, 1)
    print('hosts have', served(hosts, '/all'))
    return served(hosts, '/all') != ['confirmed'] * 3


main(scenario)
