"""A commit and its revert are pushed together. After the revert has passed, idle canaries are sent back to the reverted commit, and serve it.
No host may start a commit that `where` calls reverted."""
import time

from harness.rig import CONTROL, apply, main, until
from harness.trains import begin, commit, ever, head, live, push, reaches, revert, service, tell


def scenario():
    begin(hosts=2)
    apply(service(rollout={'bake': '2s', 'canary': {'hosts': {'region': 'us-east'}}}))
    bad = commit('bad', bad=1)
    if CONTROL:
        live(push())
    revert(bad)
    commit('other', other=1)
    push()
    reaches(bad, 'reverted')
    since = time.time()
    live(head())
    started = until(lambda: ever(lambda files: 'bad' in files, since), 25)
    tell(bad)
    return started


main(scenario)
