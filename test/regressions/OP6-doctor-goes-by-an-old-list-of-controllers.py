"""One admin adds two controllers. With a key that runs only `doctor`, as a monitor's does, it never asks those, and says nothing when both are dead.
CASE=leader: a new one leads, and it says "No controller leads". CASE=overrule: with no leader, `overrule` denies that a waiting new controller exists.
Right: both learn of the controllers first. The control runs `controllers` once, which does so."""
import time

from harness.operations import CONTROLLERS, add_controller, findings, fleet, leader, operator, start, stop
from harness.rig import CASE, CONTROL, main, must_fw, need, show, until


def scenario():
    fleet()
    other = operator('other')
    for name, address in (('c4', '127.74.1.4'), ('c5', '127.74.1.5')):
        add_controller(name, address), must_fw('controllers', 'promote', name)
    must_fw('controllers' if CONTROL else 'doctor', *other)
    if CASE == 'leader':
        for _ in range(20):
            need(now := until(leader, 30), 'no leader')
            if now in ('c4', 'c5'):
                break
            stop(now), until(leader, 30), start(now), time.sleep(3)
        time.sleep(8)
        need(leader() in ('c4', 'c5') and not findings(), 'no new controller leads a sound fleet')
        return show('doctor', *other)[0] != 0
    if CASE == 'overrule':
        stop(*CONTROLLERS[1:], 'c4', 'c5'), start('c4'), time.sleep(5)
        show('controllers', *other)
        return 'there is no controller' in show('overrule', 'c4', '--reason', 'fire', '--accept-data-loss', *other)[1]
    stop('c4', 'c5'), time.sleep(10)
    need({'c4', 'c5'} <= {f['subject'] for f in findings()}, 'the first admin is not told either')
    show('doctor', *other, lines=30)
    return not {'c4', 'c5'} <= {f['subject'] for f in findings(*other)}


main(scenario)
