"""A copied file gives a second service the same absolute run.data. The folder is still empty, so it is taken from the running store, which then cannot save.
Right: the second file, or the second start, is refused."""
import os

from harness.hosts import ask, main, program_log, redis_with_a_write, saver, saver_service, serves_without_the_write, ship, small_fleet, try_apply
from harness.rig import CONTROL, until


def scenario():
    small_fleet()
    saver(0.1)
    service = saver_service().replace('data: db', 'data: ' + os.path.abspath('srv/db'))
    redis_with_a_write(service)
    copy = service.replace('name: db', 'name: copy').replace('6379', '6380')
    if try_apply(copy.replace('srv/db', 'srv/copy') if CONTROL else copy):
        ship('copy', '1', '--detach')
        until(lambda: ask('PING', 6380), 15)
    ship('db', '2')
    program_log('db')
    return serves_without_the_write()


main(scenario)
