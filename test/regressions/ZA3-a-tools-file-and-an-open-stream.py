"""A stateless program writes a tool's file, and has one open stream. Right: a switch leaves no gap of over 5 s."""

import threading, time

from harness.hosts import HOST, QUICK, main, ship, small_fleet
from harness.rig import apply, get, web, web_service


def scenario():
    small_fleet()
    web('build', before="open(os.path.expanduser('~/.toolrc'), 'w').write('x')", handle="if self.path == '/stream': time.sleep(999)")
    apply(web_service(QUICK, ', drain: 60s, home: scratch'))
    ship('web', '1')
    time.sleep(3)
    threading.Thread(target=lambda: get(HOST, '/stream', timeout=200), daemon=True).start()
    (shipping := threading.Thread(target=lambda: ship('web', '2'))).start()
    last, gap = time.time(), 0
    while shipping.is_alive():
        served = get(HOST, timeout=30)[0] == 200
        gap = max(gap, time.time() - last)
        last = time.time() if served else last
        time.sleep(0.05)
    print(f'MEASURED longest gap {gap:.1f} s', get(HOST)[1])
    return gap > 5


main(scenario)
