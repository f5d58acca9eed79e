"""A program stores nothing, but a tool writes ~/.toolrc at each start. After --data was emptied once, it hangs, and is never replaced.
CASE=upgrade: its first start was under the last release instead. Right: it is replaced, as in the control, where the host only reboots."""
import time

from harness.hosts import HOST, QUICK, data_folder, empty, main, released_host, ship, shut_down_host, small_fleet, start
from harness.rig import CASE, CONTROL, apply, get, need, show, until, web, web_service, with_home


def scenario():
    with_home('scratch')
    released_host() if CASE == 'upgrade' and not CONTROL else small_fleet()
    web('build', before='open(os.environ["HOME"] + "/.toolrc", "w").write("seen"); signal.signal(signal.SIGTERM, lambda *_: time.sleep(9999) if hung else os._exit(0)); hung = []',
        handle='if self.path == "/hang" or hung: hung.append(1); time.sleep(9999)')
    apply(web_service(QUICK))
    ship('web', '1')
    shut_down_host()
    if not CONTROL and not CASE:
        empty(data_folder())
    start('h1')
    need(until(lambda: get(HOST)[0] == 200, 60), 'it did not come back')
    ship('web', '2')
    time.sleep(3)
    get(HOST, '/hang', timeout=1)
    began = time.time()
    back = until(lambda: get(HOST, timeout=1)[0] == 200, 75)
    print('It serves again' if back else 'It is still down', f'after {time.time() - began:.0f} s')
    show('status')
    return not back


main(scenario)
