"""As HO35, but the disk is mounted at two places, and the second service names the folder by the other. It takes the folder from the running
store, which then cannot save. Right: the second start is refused; the two records have one inode and one time of creation."""
from harness.hosts import ask, disk, main, program_log, redis_with_a_write, saver, saver_service, serves_without_the_write, ship, small_fleet, try_apply
from harness.rig import CONTROL, until


def scenario():
    first, second = disk('srv'), disk('mnt')
    small_fleet()
    saver(0.1)
    service = saver_service().replace('data: db', f'data: {first}/db')
    redis_with_a_write(service)
    if try_apply(service.replace('name: db', 'name: copy').replace('6379', '6380').replace(first + '/db', second + ('/copy' if CONTROL else '/db'))):
        ship('copy', '1', '--detach')
        until(lambda: ask('PING', 6380), 15)
    ship('db', '2')
    program_log('db')
    return serves_without_the_write()


main(scenario)
