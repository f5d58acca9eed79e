"""Another service follows a branch of the same repository that has since been deleted. `where --wait` of a commit that is live on main never ends well.
Right: it exits with 0, as in the control, which keeps the branch."""
import time

from harness.rig import CONTROL, apply, await_live, git, main, need, show
from harness.trains import all_serve, begin, land, push, service


def scenario():
    first = begin()
    push('preview')
    apply(service('preview', 8081, branch='preview'))
    await_live(first)
    if not CONTROL:
        git('push', '-q', 'origin', ':preview')
    time.sleep(2)
    code, _ = show('where', land('sound', sound=1), '--wait', '40s')
    need(all_serve('sound'), 'the commit did not ship')
    return code != 0


main(scenario)
