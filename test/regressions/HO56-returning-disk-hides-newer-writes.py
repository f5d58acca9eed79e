"""A disk is missing, and the operator accepts an empty start with the `rm` that status gives. Redis confirms a write. At a later reboot the disk
mounts again, over the new folder. The old folder is taken for a restored copy, and Redis serves without the write. Right: the host refuses."""
import os, re

from harness.hosts import ask, disk, main, redis_service, serves_without_the_write, ship, shut_down_host, small_fleet, start
from harness.rig import CONTROL, apply, fw, must, need, until


def scenario():
    small_fleet('--volumes', disk('mnt'))
    apply(redis_service())
    ship('db', '1')
    shut_down_host()
    must('umount', 'mnt')
    start('h1')
    advice = until(lambda: re.search(r'`rm\s+(\S+)`', fw('status')[1]), 40)
    need(advice, 'status gave no command')
    os.remove(advice[1])
    need(until(lambda: ask('SET order-17 paid') == '+OK', 40), 'Redis took no write')
    shut_down_host()
    CONTROL or disk('mnt')
    start('h1')
    return serves_without_the_write()


main(scenario)
