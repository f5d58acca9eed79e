"""An absolute run.data lies on a disk that is not mounted after a reboot. The host makes the folder anew, and Redis serves empty and healthy.
Right: the host refuses to start the program, as it does for a named folder."""
from harness.hosts import agent, disk, main, redis_service, redis_with_a_write, serves_without_the_write, shut_down_host, small_fleet
from harness.rig import CONTROL, must


def scenario():
    place = disk('mnt')
    small_fleet()
    redis_with_a_write(redis_service(place + '/db'))
    shut_down_host()
    if not CONTROL:
        must('umount', place)
    agent()
    return serves_without_the_write()


main(scenario)
