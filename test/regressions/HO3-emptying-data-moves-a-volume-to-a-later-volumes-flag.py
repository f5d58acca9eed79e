"""An agent is given --volumes after a service has data, and goes on using the old folder. Once --data is emptied, Redis starts on a new, empty one.
Right: emptying --data changes nothing for a program's data, or the host refuses to start it."""
import os

from harness.hosts import agent, empty, main, redis_service, redis_with_a_write, serves_without_the_write, shut_down_host, small_fleet
from harness.rig import CONTROL


def scenario():
    small_fleet()
    redis_with_a_write(redis_service())
    shut_down_host()
    os.mkdir('big')
    agent('--volumes', os.path.abspath('big'))
    if serves_without_the_write():
        return True
    shut_down_host()
    if not CONTROL:
        empty('h1/data')
    agent('--volumes', os.path.abspath('big'))
    return serves_without_the_write()


main(scenario)
