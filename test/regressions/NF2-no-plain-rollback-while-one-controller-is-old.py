"""In the middle of an upgrade from 0.4.0 ($RELEASED) the leader is new, and one follower is old. The new command asks that follower for the target,
takes its answer for an old leader's, and sends the order without one. The leader refuses it. Right: `rollback` and `thaw` work."""
import time

from harness.operations import CONTROLLERS, healthy, leader, released_fleet, service, ship, start, stop, use
from harness.rig import BINARY, CONTROL, RELEASED, apply, main, must_fw, need, show


def leave_old(old):
    """Restarts the controllers so that only this one is old, and another leads."""
    others = [name for name in CONTROLLERS if name != old]
    stop(*CONTROLLERS), start(*others)
    for name in others:
        healthy(name)
    start(old, binary=BINARY if CONTROL else RELEASED), healthy(old), time.sleep(2)
    need(leader() != old, 'the old controller leads')


def scenario():
    released_fleet(), apply(service())
    for version in 'b1', 'b2':
        ship(version)
    use(BINARY)
    leave_old(CONTROLLERS[2])
    codes = []
    for _ in range(15):
        must_fw('freeze', 'web', '--reason', 'to look')
        codes.append(show('thaw', 'web')[0])
    return any([*codes, show('rollback', 'web', '--reason', 'bad build')[0]])


main(scenario)
