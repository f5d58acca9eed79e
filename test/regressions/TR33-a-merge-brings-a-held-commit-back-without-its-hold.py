"""A force push drops a held commit, and its author's `git pull` and push merge it in again, with the same id. It ships. It must stay held."""
from harness.rig import CONTROL, git, main, until
from harness.trains import begin, commit, ever, freeze, hold, land, push, seen, tell, thaw


def scenario():
    first = begin()
    freeze()
    risky = land('risky', risky=1)
    hold(risky)
    git('reset', '-q', '--hard', first)
    commit('other', other=1)
    if not CONTROL:
        seen(push())
    thaw()
    git('merge', '-q', '--no-edit', risky)
    seen(push())
    shipped = until(lambda: ever(lambda files: 'risky' in files), 15)
    tell(risky)
    return shipped


main(scenario)
