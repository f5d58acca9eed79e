"""A commit is held, so hosts run a commit that Fleetwave made without it. A hotfix is made on top of that, and merged, which undoes the held
commit on the branch. When its hold ends, it is called live although no host has its change. Right: hosts get the change, or the commit is not
called live. The control cherry-picks the hotfix."""
import re

from harness.rig import CONTROL, git, main, must_fw, need, until
from harness.trains import all_serve, begin, commit, ever, freeze, hold, land, live, order, push, seen, stage, tell, thaw


def scenario() -> bool:
    begin(hold=True)
    freeze()
    risky = land('risky', risky=1)
    hold(risky)
    thaw()
    live(land('other', other=1))
    stable = re.search(r'^Stable .*\(commit (\w+), which is', must_fw('status', 'web'), re.M)
    need(stable, 'the stable build leaves no commit out')
    git('fetch', '-q', 'origin', '+refs/fleetwave/*:refs/fleetwave/*')
    git('checkout', '-q', '-b', 'urgent', stable[1])
    commit('fix', fix=1)
    push('urgent')
    order('hotfix', 'web', 'urgent', '--reason', 'it leaks')
    need(all_serve('fix'), 'the hotfix did not reach the hosts')
    git('checkout', '-q', 'main')
    git('cherry-pick' if CONTROL else 'merge', '--no-edit', 'urgent')
    live(seen(push()))
    order('free', risky)
    live(land('last', last=1))
    need(all_serve('last'), 'the last commit did not reach the hosts')
    is_called_live = until(lambda: stage(risky) == 'live', 20)
    tell(risky)
    return bool(is_called_live) and not ever(lambda files: 'risky' in files)


main(scenario)
