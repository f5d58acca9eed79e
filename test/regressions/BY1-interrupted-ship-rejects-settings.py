"""A `ship` whose upload is interrupted marks the settings that `apply` had confirmed as rejected, though no host tried them.
They should still go out with the next build. CASE=failed: the upload fails, because the build's folder is removed. CASE=plain: no --hold."""
import shutil, signal

from harness.rig import CASE, CONTROL, apply, main, need, show, start_fleet, web_service
from harness.stores import QUICK, all_serve, begin_slow_ship, finish, served, ship

SHOW = dict(before='version += os.environ["MODE"]')


def scenario():
    hosts = start_fleet()
    apply(web_service(QUICK, ', env: {MODE: old}'))
    ship('1', **SHOW)
    apply(web_service(QUICK, ', env: {MODE: new}'), *([] if CASE == 'plain' else ['--hold']))
    if not CONTROL:
        client = begin_slow_ship('2', **SHOW)
        shutil.rmtree('v2') if CASE == 'failed' else client.send_signal(signal.SIGINT)
        need(finish(client, 60) is not None, 'ship did not end')
    print(ship('3', **SHOW))
    show('status')
    print('hosts serve', served(hosts))
    return not all_serve(hosts, '3new', 8)


main(scenario)
