"""The folder of volumes is renamed and named in --volumes, while Redis serves on. The next ship stops Redis, and only then finds that the old link leads nowhere.
Right: the host finds the folder, or refuses before it stops anything."""
import os, time

from harness.hosts import agent, ask, main, redis_service, redis_with_a_write, ship, small_fleet, stop
from harness.rig import CONTROL, need, show, until


def scenario():
    small_fleet()
    redis_with_a_write(redis_service())
    stop('h1')
    if not CONTROL:
        os.rename('h1/data-volumes', 'volumes')
    agent('--volumes', os.path.abspath('h1/data-volumes' if CONTROL else 'volumes'))
    time.sleep(3)
    need(ask('GET order-17') == 'paid', 'Redis does not serve on')
    ship('db', '2', '--detach')
    time.sleep(10)
    print('GET order-17:', answer := until(lambda: ask('GET order-17'), 30))
    show('status')
    return answer != 'paid'


main(scenario)
