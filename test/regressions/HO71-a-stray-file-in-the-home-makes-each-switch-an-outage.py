"""A service without data has one file of a tool in its home, a drain of 60 s, and one open stream. A ship leaves every other client without an
answer for 15 s. CASE=bad ships a build that never gets ready, with no stream. CASE=stated has `replace: start-first` in a file that
was applied before an upgrade from the last release (RELEASED). The control puts the file in .cache.
Right: a home never blocks the switch of a service without data."""
import threading, time

from harness.hosts import HOST, QUICK, main, old_apply, old_fleet, ship, shut_down_host, small_fleet, start, upgrade_servers
from harness.rig import CASE, CONTROL, RELEASED, apply, get, need, show, until, web, web_service, with_home, write


def scenario():
    with_home('scratch')
    old_fleet() if CASE == 'stated' else small_fleet()
    web('build', before=f'''
        folder = os.path.expanduser('~/{".cache" if CONTROL else ".config"}/tool')
        os.makedirs(folder, exist_ok=True); open(folder + '/telemetry', 'a').close()
        if version == 'bad': time.sleep(999)''', handle="if self.path == '/stream': time.sleep(999)")
    if CASE == 'stated':
        old_apply(web_service(QUICK, ', drain: 60s, replace: start-first'))
        ship('web', '1', cli=RELEASED)
        upgrade_servers(), shut_down_host(), start('h1')
    else:
        apply(web_service(QUICK, ', drain: 60s'))
        ship('web', '1')
    need(until(lambda: get(HOST)[1] == '1', 30), 'nothing serves')
    time.sleep(3)
    if CASE != 'bad':
        threading.Thread(target=lambda: get(HOST, '/stream', timeout=200), daemon=True).start()
    write('build/version', 'bad' if CASE == 'bad' else '2')
    (shipping := threading.Thread(target=lambda: show('ship', 'build', '-s', 'web', lines=6))).start()
    last, gap, failed = time.time(), 0, 0
    while shipping.is_alive():
        served = get(HOST)[0] == 200
        gap, failed = max(gap, time.time() - last), failed + (not served)
        last = time.time() if served else last
        time.sleep(0.05)
    print(f'No client got an answer for {gap:.1f} s, and {failed} requests failed')
    return gap > 5


main(scenario)
