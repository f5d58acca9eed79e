"""A store's supervisor has died while the agent is stopped. `fleetwave drain` is interrupted and run again, and sends a second stop signal, which aborts the save.
Right: one signal, as with a supervisor."""
import os, signal, subprocess, time

from harness.hosts import agent, main, redis_with_a_write, saver, saver_service, serves_without_the_write, small_fleet, stop, supervisor_of
from harness.rig import BINARY, CONTROL, must_fw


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
