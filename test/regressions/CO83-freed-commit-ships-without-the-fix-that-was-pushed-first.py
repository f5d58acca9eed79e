"""A commit is rolled back and held. Its fix is pushed, and then it is freed. Every host gets the fault again, without the fix.
The branch is polled every 10 s. The control waits until `where` knows the fix."""
import time

from harness.rig import CONTROL, main, show
from harness.trains import begin, commit, ever, hold, land, live, order, push, seen, tell, thaw


def scenario():
    begin(hold=True, poll='10s', rollout={'bake': '3s'})
    bad = live(land('harmful', harm=1, slow=2))
    order('rollback', 'web', '--reason', 'it does harm'), hold(bad), thaw()
    live(land('other', other=1))
    time.sleep(3)
    back = time.time()
    fix = commit('the fix', harm=None)
    push()
    if CONTROL:
        seen(fix)
    order('free', bad)
    live(fix)
    show('history', 'web'), tell()
    return ever(lambda files: 'harm' in files, back)


main(scenario)
