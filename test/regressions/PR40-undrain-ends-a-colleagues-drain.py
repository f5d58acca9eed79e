"""One operator drains a host, with no end, to replace its disk. Another drains that host's region for a reboot, and ends that drain afterwards.
The first drain ends with it, without a word, and the program starts during the repair. Right: it stays drained, or the order is refused, as `thaw` and `resume` are.
CONTROL=1 leaves the second operator out."""

from harness.operations import expect, fleet, operator, served, service, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, need, show, until


def scenario():
    fleet(), apply(service()), ship('b1'), expect('b1')
    ann, bob = operator('ann'), operator('bob')
    must_fw('hosts', 'drain', 'us-east-1', '-m', 'its disk is being replaced', '--wait', *ann)
    need(served()[0] == 'NOTHING', 'the host was not drained')
    if not CONTROL:
        show('hosts', 'drain', 'region=us-east', '-m', 'a reboot', '--wait', *bob)
        show('hosts', lines=6)
        show('hosts', 'undrain', 'region=us-east', *bob)
    back = until(lambda: served()[0] != 'NOTHING', 12)
    tell('afterwards')
    return bool(back)


main(scenario)
