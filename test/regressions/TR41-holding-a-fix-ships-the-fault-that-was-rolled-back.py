"""After a rollback the fix is merged and the service thawed. The fix is then held, and the commit before it ships, with the fault.
Nothing older than the head at the thaw may ship, or `hold` must be refused."""
import time

from harness.rig import CONTROL, main, need, show, until
from harness.trains import begin, built, ever, land, live, order, served, tell, thaw


def scenario():
    begin()
    bad = live(land('bad', bad=1))
    order('rollback', 'web', '--reason', 'it corrupts data')
    built(land('unrelated', other=1))
    fix = land('fix', bad=None, slow=15)
    need(until(lambda: all(served(host) == {'base': '1'} for host in range(3)), 20), 'the hosts did not go back')
    since = time.time()
    thaw()
    if not CONTROL:
        show('hold', fix, '--reason', 'it needs another look')
    back = until(lambda: ever(lambda files: 'bad' in files, since), 20)
    time.sleep(2)
    tell(bad, fix)
    return back


main(scenario)
