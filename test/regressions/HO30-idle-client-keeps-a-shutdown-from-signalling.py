"""A store states drain: 30m and has one idle client. At a shutdown `fleetwave drain` gives up after ten minutes without having signalled it, so it is killed with all unsaved.
Right: the program is signalled in good time. It takes eleven minutes if the fault shows."""
import os, signal, socket, time

from harness.hosts import HOST, agent, ask, main, redis_with_a_write, saver, saver_service, serves_without_the_write, small_fleet, stop, supervisor_of
from harness.rig import CONTROL, fw


def scenario():
    small_fleet()
    saver(0.1)
    redis_with_a_write(saver_service(', drain: 30m'))
    program, supervisor = int(ask('PID')), supervisor_of('db')
    pooled = None if CONTROL else socket.create_connection((HOST, 6379))  # noqa: F841
    stop('h1')
    code, text = fw('drain', '--data', 'h1/data', timeout=660)
    if code != 0:
        print(text)
        for pid in program, supervisor:  # The machine goes down.
            os.kill(pid, signal.SIGKILL)
        time.sleep(1)
    agent()
    return serves_without_the_write()


main(scenario)
