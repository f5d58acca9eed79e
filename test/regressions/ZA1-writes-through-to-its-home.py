"""A store syncs each write to its home before it answers, during a ship. CASE is data, or empty for a read-only home.
Right: no confirmed write is lost."""

import json, threading, time

from harness.hosts import HOST, QUICK, counter, main, ship, small_fleet
from harness.rig import CASE, apply, get, web_service, write


def scenario():
    small_fleet()
    counter('HOME')
    apply(web_service(QUICK, f', home: {CASE}' * bool(CASE) + ', replace: stop-first' * (CASE == 'data')))
    ship('web', '1')
    write('build/version', '2')
    confirmed, tried, done = [], [], threading.Event()

    def writer():
        while not done.wait(0.02):
            tried.append(n := len(tried))
            if get(HOST, f'/add/{n}', timeout=20)[0] == 200:
                confirmed.append(f'/add/{n}')

    (t := threading.Thread(target=writer)).start()
    time.sleep(1)
    ship('web', '2')
    time.sleep(2)
    done.set()
    t.join()
    have = json.loads(get(HOST, '/all')[1])
    lost = [c for c in confirmed if c not in have]
    print(f'MEASURED tried {len(tried)}, confirmed {len(confirmed)}, lost {len(lost)}')
    return bool(lost)


main(scenario)
