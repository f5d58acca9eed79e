"""A build that came with a new `run.data` succeeds, takes writes, and is rolled back. The build before starts on the former folder, and the writes are gone from the service.
Right: "data is never rolled back": it gets the present folder, or the order is refused."""
from harness.orders import STORE, await_served, served, service, ship
from harness.rig import CONTROL, apply, main, need, show, start_fleet


def scenario():
    hosts = start_fleet()
    file = lambda folder, more='': service(f', replace: stop-first, data: {folder}{more}')
    apply(file('new' if CONTROL else 'old', ', env: {A: b}')), ship(1, handle=STORE)
    apply(file('new'), '--hold'), ship(2, handle=STORE)
    need(served(hosts, '/put/confirmed') == ['saved'] * 3, 'no write')
    if show('rollback', 'web')[0] == 4:
        return False
    await_served(hosts, 1)
    print('hosts have', served(hosts, '/all'))
    return served(hosts, '/all') != ['confirmed'] * 3


main(scenario)
