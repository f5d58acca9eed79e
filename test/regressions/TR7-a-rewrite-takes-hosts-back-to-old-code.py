"""A force push only rewords an old commit. The rewritten commits are queued as new, and an old one ships before the tip is built.
Hosts must keep a fix that was live and is still on the branch. CASE=branch: `source.branch` moves to a branch whose tip has the same files."""
import time

from harness.rig import CASE, CONTROL, apply, git, main
from harness.trains import begin, commit, ever, live, push, service, tell


def scenario():
    first = begin()
    commit('feature', feature=1)
    fix = commit('security fix', fix=1, slow=8)
    live(push())
    since = time.time()
    if CONTROL:
        commit('nothing')
    else:
        git('reset', '-q', '--hard', first)
        commit('feature, in better words', feature=1)
        git('cherry-pick', fix)
    tip = push('next' if CASE else 'main')
    if CASE:
        apply(service(branch='next'))
    live(tip)
    tell()
    return ever(lambda files: 'fix' not in files, since)


main(scenario)
