"""A service without data has a `run.user` whose home has ~/.ssh/authorized_keys, which the program never touches. It hangs, and is never replaced.
CASE=ship: a bad build hangs as it starts instead. The good one was stopped for it, and does not come back. CASE=plain: the file is ~/deploy.sh. Right: the service is back
within a drain, as in the control, where the home has no such file."""
import time

from harness.hosts import HOST, QUICK, add_users, background, main, put_in_home, ship, small_fleet
from harness.rig import CASE, CONTROL, apply, get, show, until, web, web_service, write


def scenario():
    add_users('app'), small_fleet()
    if not CONTROL:
        put_in_home('app', 'deploy.sh' if CASE == 'plain' else '.ssh/authorized_keys')
    web('build', before='signal.signal(signal.SIGTERM, lambda *_: time.sleep(9999) if hung else os._exit(0)); hung = [1] * (version == "bad"); hung and time.sleep(9999)',
        handle='if self.path == "/hang" or hung: hung.append(1); time.sleep(9999)')
    apply(web_service(QUICK, ', user: app')), ship('web', '1'), time.sleep(3)
    if CASE == 'ship':
        write('build/version', 'bad'), background(show, 'ship', 'build', '-s', 'web'), time.sleep(6)
    else:
        get(HOST, '/hang', timeout=1)
    began = time.time()
    back = until(lambda: get(HOST, timeout=1)[0] == 200, 90)
    print('It serves' if back else 'It is still down', f'after {time.time() - began:.0f} s')
    show('status', 'web')
    return not back


main(scenario)
