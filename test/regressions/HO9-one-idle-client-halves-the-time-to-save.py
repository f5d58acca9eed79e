"""A store needs 11 s to save and its file states drain: 16s. One idle connection takes 8 s of that, so a ship kills it in mid-save, and succeeds.
Right: the program has its stated time after the signal, whatever clients do."""
import socket

from harness.hosts import HOST, main, program_log, redis_with_a_write, saver, saver_service, serves_without_the_write, ship, small_fleet
from harness.rig import CONTROL


def scenario():
    small_fleet()
    saver(11)
    redis_with_a_write(saver_service(', drain: 16s'))
    pooled = None if CONTROL else socket.create_connection((HOST, 6379))  # noqa: F841
    print(ship('db', '2').splitlines()[-1])
    program_log('db')
    return serves_without_the_write()


main(scenario)
