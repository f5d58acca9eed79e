"""A live commit and a held one are squashed under a new subject. The squash inherits the hold, and the next commit ships without it.
Hosts lose a fix that was live, and that the branch has had at all times. CASE=broken: the live commit is amended and reworded, and then fails to build."""
import time

from harness.rig import CASE, CONTROL, git, main, until
from harness.trains import all_serve, begin, edit, ever, freeze, hold, land, live, stage, tell, thaw


def scenario():
    first = begin(hold=True)
    live(land('security fix', fix=1))
    all_serve('fix')
    time.sleep(0.5)
    since = time.time()
    if CASE:
        edit(broken=1)
    else:
        freeze()
        hold(land('risky', risky=1))
        thaw()
    if not CONTROL:
        git('reset', '-q', '--soft', first)
    squash = land('the fix, and more')
    later = land('later', later=1)
    until(lambda: stage(later) == 'live', 30)
    time.sleep(1)
    tell(squash, later)
    return ever(lambda files: 'fix' not in files, since)


main(scenario)
