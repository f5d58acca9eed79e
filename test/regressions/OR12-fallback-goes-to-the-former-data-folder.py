"""After `run.data` has moved, three crashes make a host fall back to the release with the former folder. It serves old data, and writes that it confirms there vanish later.
Right: whatever the host runs sees every write that it has confirmed."""
from harness.orders import STORE, change, crash, service, ship
from harness.rig import CONTROL, apply, get, main, need, start_fleet, until


def scenario():
    host = start_fleet()[0]
    file = lambda folder, more='': service(f', replace: stop-first, data: {folder}{more}')
    apply(file('new' if CONTROL else 'old', ', env: {A: b}')), ship(1, handle=STORE)
    change(file('new'))
    need(get(host, '/put/before')[1] == 'saved', 'no write')
    crash(host)
    need(until(lambda: get(host, '/put/during')[1] == 'saved', 30), 'the host serves nothing')
    words = get(host, '/all')[1].split()
    print('confirmed: before, during. After the crashes the host has', words)
    if 'before' not in words:
        until(lambda: 'before' in get(host, '/all')[1], 90)
        print('back on the stable release it has', get(host, '/all')[1].split())
    return 'before' not in words


main(scenario)
