"""A host is drained for a repair, and the backup has that order. The repair gives it a new disk, so it enrols again, and stays drained.
After a restore and a plain `keep` the drain is gone, and the host starts its programs.
Right: `keep` leaves hosts drained or serving as they are. The control restarts the agent with the key that it had."""
import time

from harness.operations import backup, enrol, expect, fleet, restore, served, service, ship, start, stop, tell
from harness.rig import CONTROL, apply, main, must_fw, need, show, until

HOST = 'eu-west-1'


def scenario():
    fleet(), apply(service()), ship('b1'), expect('b1')
    must_fw('hosts', 'drain', HOST, '-m', 'a new disk', '--wait')
    backup()
    stop(HOST)
    if not CONTROL:
        enrol(HOST, '--any-host')
    start(HOST), time.sleep(5)
    need(tell('before the restore') == ['b1', 'NOTHING', 'b1'], 'the host is not drained')
    restore(), show('keep', '--thaw')
    started = until(lambda: served()[1] != 'NOTHING', 20)
    tell('after keep'), show('hosts')
    return started


main(scenario)
