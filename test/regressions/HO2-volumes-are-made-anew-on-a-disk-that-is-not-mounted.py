"""A host comes back with an empty --data, and the disk of its --volumes is not mounted. It makes --volumes anew, and Redis serves empty.
Right: it refuses to start the program, as it does while --data still has its link. CASE=one-disk: there is no --volumes, and --data is a folder on that disk."""
from harness.hosts import disk, empty, main, redis_service, redis_with_a_write, serves_without_the_write, shut_down_host, small_fleet, start
from harness.rig import CASE, CONTROL, must


def scenario():
    place = disk('mnt')
    if CASE == 'one-disk':
        small_fleet(data=place + '/data')
    else:
        small_fleet('--volumes', place + '/volumes')
    redis_with_a_write(redis_service())
    shut_down_host()
    if not (CASE and CONTROL):
        must('umount', place)
    if not (CASE or CONTROL):
        empty('h1/data')
    start('h1')
    return serves_without_the_write()


main(scenario)
