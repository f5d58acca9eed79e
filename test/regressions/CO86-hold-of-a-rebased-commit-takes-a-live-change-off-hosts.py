"""A live commit is rebased. `where` says that no host runs it, `hold` is confirmed, and the next release takes its change off every host.
In the control it is not rebased, and the hold is refused."""
import time

from harness.rig import CONTROL, git, main, show
from harness.trains import all_serve, begin, commit, freeze, head, land, live, refused, served, tell, thaw


def scenario():
    first = begin(hold=True)
    fix = live(land('a security fix', fix=1))
    freeze()
    if not CONTROL:
        git('reset', '-q', '--hard', first), commit('earlier', earlier=1), git('cherry-pick', fix)
        fix = head()
    land('later', later=1)
    show('where', fix)
    if refused('hold', fix, '--reason', 'not yet'):
        return False
    thaw(), all_serve('later', 20), time.sleep(1)
    tell(fix)
    return 'fix' not in served()


main(scenario)
