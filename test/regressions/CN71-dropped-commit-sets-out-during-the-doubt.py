"""A commit is pushed by mistake, and taken off by a force push while it is being built. The fleet sees that, and still sends it to every host.
Right: no rollout of a commit begins while the repository is known not to show it. The control pushes a commit on top of the earlier tip."""
import time

from harness.rig import CONTROL, fw, git, main, need, show, until
from harness.trains import begin, commit, ever, land, push, stage, tell, where


def scenario():
    first = begin()
    mistake = land('pushed by mistake', mistake=1, slow=12)
    git('reset', '-q', '--hard', first)
    if CONTROL:
        commit('on top', top=1)
    push(accept=CONTROL)
    need(until(lambda: 'force push' in ' '.join(fw('status', 'web')[1].split()) or stage(mistake) == 'dropped', 9), 'the force push was not seen')
    show('status', 'web')
    need(not where(mistake)['commit'].get('build'), 'the commit was built too soon')
    shipped = until(lambda: ever(lambda files: 'mistake' in files), 40)
    time.sleep(3)
    tell(mistake)
    return shipped


main(scenario)
