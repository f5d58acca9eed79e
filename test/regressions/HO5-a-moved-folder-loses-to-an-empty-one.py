"""A folder of 0.2.0 is moved as the changelog says, and the old agent runs once more before it is upgraded, which leaves an empty folder at the old place.
The new agent then takes the empty one at every start. Right: with two folders it refuses, or takes the moved one. Needs PREVIOUS."""
import os

from harness.hosts import agent, ask, main, old_apply, old_fleet, redis_service, serves_without_the_write, ship, shut_down_host, upgrade_servers
from harness.rig import CONTROL, PREVIOUS, need, until


def scenario():
    old_fleet()
    old_apply(redis_service())
    ship('db', '1', cli=PREVIOUS)
    need(ask('SET order-17 paid') == '+OK', 'Redis took no write')
    upgrade_servers()
    shut_down_host()
    os.mkdir('h1/data-volumes')
    os.rename('h1/data/volumes/db', 'h1/data-volumes/db')
    if not CONTROL:
        agent(binary=PREVIOUS)  # It must run for `fleetwave upgrade` to reach the host.
        need(until(lambda: ask('PING'), 30), 'the old agent did not start Redis')
        shut_down_host()
    agent()
    return serves_without_the_write()


main(scenario)
