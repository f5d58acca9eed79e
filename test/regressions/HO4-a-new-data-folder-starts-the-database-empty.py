"""An agent is restarted with another --data, which is said to be disposable. It stops Redis, and starts it on a new, empty volume.
Right: the program keeps its folder, or is not started. CASE=link: --data is a link to another disk, and is removed."""
import os

from harness.hosts import agent, main, redis_service, redis_with_a_write, serves_without_the_write, shut_down_host, small_fleet
from harness.rig import CASE, CONTROL, must


def scenario():
    if CASE == 'link':
        os.makedirs('big/data'), os.mkdir('h1')
        os.symlink(os.path.abspath('big/data'), 'h1/data')
    small_fleet()
    redis_with_a_write(redis_service())
    shut_down_host()
    if CASE == 'link' and not CONTROL:
        must('rm', '-rf', 'h1/data')
    agent(data='h1/data' if CONTROL or CASE else 'h1/data2')
    return serves_without_the_write()


main(scenario)
