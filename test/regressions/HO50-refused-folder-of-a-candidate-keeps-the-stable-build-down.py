"""New settings name a run.data that the host refuses, since it has another user's files. The stable program, which has no data, then crashes.
It is not started again. CASE=reboot: the host restarts instead. CASE=hung: the new folder's disk hangs, and the rollout is aborted first.
Right: a host that cannot start the candidate runs the stable release."""
import os, time

from harness.hosts import HOST, QUICK, crash, hang, main, ship, shut_down_host, small_fleet, start, stays_down
from harness.rig import CASE, CONTROL, apply, get, processes, show, until, web, web_service, write


def scenario():
    small_fleet()
    web('build')
    apply(web_service(QUICK))
    ship('web', '1')
    write('srv/db/file', 'of root')
    disk = hang('srv') if CASE == 'hung' else None
    if not CONTROL:
        apply(web_service(QUICK, f', replace: stop-first, data: {os.path.abspath("srv/db")}'))
    time.sleep(10)
    if disk and not CONTROL:
        show('abort', 'web', '--reason', 'test')
        time.sleep(3)
    print('Before the fault:', get(HOST)[:2])
    if CASE == 'reboot':
        shut_down_host()
        start('h1')
    else:
        until(lambda: processes('app.py'), 60)
        crash()
    down = stays_down()
    if disk:
        os.close(disk)
    return down


main(scenario)
