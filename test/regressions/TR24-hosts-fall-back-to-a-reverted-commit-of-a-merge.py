"""A commit that came in a merge is reverted. When the revert's build crashes later, hosts fall back to the build with the reverted commit.
They must not, and do not if the commit was pushed by itself."""
import time

from harness.rig import CONTROL, main, until, write
from harness.trains import begin, commit, ever, live, merge_branch, push, reaches, revert, tell


def scenario():
    begin()
    fill = lambda: (commit('sound', sound=1), commit('bad', bad=1))[1]
    bad = fill() if CONTROL else merge_branch(fill)[1]
    live(push())
    revert(bad)
    live(push())
    reaches(bad, 'reverted')
    since = time.time()
    write('/run/needs', 'bad')
    back = until(lambda: ever(lambda files: 'bad' in files, since), 60)
    time.sleep(2)
    tell(bad)
    return back


main(scenario)
