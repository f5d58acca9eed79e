"""A `ship` rolls the running rollout back before any store has its own build. If its upload then stops, both are lost, and hosts are on the oldest build.
The running rollout should be overtaken only by a build that exists."""
import signal, time

from harness.rig import CONTROL, apply, main, need, show, start_fleet, until, web_service
from harness.stores import QUICK, all_serve, begin_slow_ship, finish, running, served, ship


def scenario():
    hosts = start_fleet()
    apply(web_service(QUICK))
    ship('1')
    apply(web_service('rollout: {waves: [100], bake: 12s}'))
    ship('2', '--detach')
    need(all_serve(hosts, '2', 20), 'version 2 did not start')
    if not CONTROL:
        client = begin_slow_ship('3')
        time.sleep(5)
        client.send_signal(signal.SIGINT), finish(client, 30)
    need(until(lambda: not running(), 40), 'a rollout still runs')
    time.sleep(3)
    show('history', 'web')
    print('hosts serve', served(hosts))
    return not all_serve(hosts, '2', 3)


main(scenario)
