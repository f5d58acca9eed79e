"""`leave` is killed after its call has arrived. The host has left, but a repeat exits with 4, and says that it still counts.
Right: exit 0, as in the control, whose first `leave` is not killed."""
import subprocess, time

from harness.connectors import CI_GROUP, call, connection, open_slow_link
from harness.rig import BINARY, CONTROL, main, must_fw, need, show, start_fleet


def scenario():
    start_fleet()
    open_slow_link()
    me = ('--identity', 'fleet/identities/eu-west-1')
    must_fw('hosts', 'allow-leave', 'eu-west-1')
    first, line, end = subprocess.Popen([BINARY, 'leave', *me], group=CI_GROUP), connection(), time.time() + 30
    while call('Control/ListHosts', {}, over=line)[1]['total'] == 3:
        need(time.time() < end, 'the host did not leave')
    if not CONTROL:
        first.kill()
    first.wait(), time.sleep(2), show('hosts')
    return show('leave', *me)[0] == 4


main(scenario)
