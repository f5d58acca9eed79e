"""A `ship` that is killed during its upload leaves a rollout whose build never comes. Commits, settings and secrets wait behind it for 45 minutes.
A dead client should leave no rollout, or one that soon ends. CASE=hangup: the terminal closes (SIGHUP)."""
import signal

from harness.rig import CASE, CONTROL, await_live, main, merge, show, start_fleet, web
from harness.stores import all_serve, begin_slow_ship, finish, source_service


def scenario():
    hosts = start_fleet()
    await_live(source_service())
    if not CONTROL:
        client = begin_slow_ship('2')
        client.send_signal(signal.SIGHUP if CASE == 'hangup' else signal.SIGKILL)
        finish(client, 20)
    web('src/app', '3')
    commit = merge('three')
    arrived = all_serve(hosts, '3', 150)
    show('status'), show('where', commit)
    return not arrived


main(scenario)
