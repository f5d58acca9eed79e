"""A stop-first service has drain: 30m, and one client follows an endless answer of JSON lines. A rollback takes the service down for half of the drain.
Right: it is back within 10 minutes. The script waits for 5, or with CASE=whole for 10. The control's answer is an event stream."""
import subprocess, time

from harness.hosts import HOST, QUICK, background, main, ship, site, small_fleet
from harness.rig import BINARY, CASE, CONTROL, apply, get, need, show, until, web_service


def scenario():
    small_fleet()
    site()
    apply(web_service(QUICK, ', drain: 30m, replace: stop-first'))
    ship('web', '1'), ship('web', '2')
    background(get, HOST, '/events' if CONTROL else '/lines')
    time.sleep(1)
    subprocess.Popen([BINARY, 'rollback', 'web', '--reason', 'test'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    need(until(lambda: get(HOST)[1] != '2', 40), 'the rollback did not begin')
    began = time.time()
    back = until(lambda: get(HOST)[1] == '1', 610 if CASE == 'whole' else 300)
    print('It is back' if back else 'It is still down', f'after {time.time() - began:.0f} s')
    show('status')
    return not back


main(scenario)
