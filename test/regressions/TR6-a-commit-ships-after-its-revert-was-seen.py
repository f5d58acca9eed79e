"""A bad commit waits behind a freeze. It is reverted, and the service thawed. While the revert is being built, the bad commit goes to every host.
A commit that `where` calls reverted must not set out. CASE=merge: the commit came inside a merge."""
import time

from harness.rig import CASE, CONTROL, main
from harness.trains import begin, built, commit, ever, freeze, live, merge_branch, push, reaches, revert, tell, thaw


def scenario():
    begin(build='sleep 6; sh -e build.sh')
    freeze()
    fill = lambda: commit('bad', bad=1)
    bad = merge_branch(fill)[1] if CASE else fill()
    built(push())
    undo = revert(bad)
    push()
    reaches(bad, 'reverted')
    if CONTROL:
        built(undo)
        time.sleep(2)
    thaw()
    live(undo)
    time.sleep(2)
    tell(bad)
    return ever(lambda files: 'bad' in files)


main(scenario)
