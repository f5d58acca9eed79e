"""A store's supervisor has died while the agent is stopped. `fleetwave drain` is interrupted and run again, and sends a second stop signal, which aborts the save.
Right: one signal, as with a supervisor."""
from lib import *


def scenario():
    small_fleet()
    saver(8)
    redis_with_a_write(saver_service())
    stop('h1')
    if not CONTROL:
        os.kill(supervisor_of('db'), signal.SIGKILL)
    first = subprocess.Popen([BINARY, 'drain', '--data', 'h1/data'])
    time.sleep(3)
    first.kill()
    first.wait()
    must_fw('drain', '--data', 'h1/data')
    agent()
    return serves_without_the_write()


main(scenario)
