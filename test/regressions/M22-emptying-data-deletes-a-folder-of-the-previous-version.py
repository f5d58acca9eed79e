"""A run.data folder that the last release made stays inside --data, even after the new agent has restarted its program. Emptying --data deletes it, and Redis serves empty.
Right: the data survives, or at the least the host refuses to start the program on an empty folder. Needs RELEASED."""
import os

from harness.hosts import agent, ask, empty, main, old_apply, old_fleet, redis_service, serves_without_the_write, ship, shut_down_host, upgrade_servers
from harness.rig import CONTROL, RELEASED, need, show, until


def scenario():
    old_fleet()
    old_apply(redis_service(os.path.abspath('srv/db') if CONTROL else 'db'))
    ship('db', '1', cli=RELEASED)
    need(ask('SET order-17 paid') == '+OK', 'Redis took no write')
    upgrade_servers()
    shut_down_host()
    agent()
    need(until(lambda: ask('GET order-17') == 'paid', 30), 'the new agent did not start Redis')
    show('doctor')
    shut_down_host()
    empty('h1/data')
    agent()
    return serves_without_the_write()


main(scenario)
