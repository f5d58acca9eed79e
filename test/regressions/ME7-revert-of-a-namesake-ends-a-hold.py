"""A held commit is folded into the one before it by a rebase, under that one's subject. A revert of the earlier one is rebased with them.
It now counts as the revert of both, the hold ends, and the held change reaches every host. In the control the fold has a new subject."""
from harness.rig import CONTROL, git, main, until
from harness.trains import begin, commit, ever, freeze, hold, land, push, revert, seen, tell, thaw


def scenario():
    first = begin(hold=True)
    freeze()
    trial = land('try a flag', flag=1)
    hold(land('risky', risky=1))
    undo = revert(trial)
    seen(push())
    git('reset', '-q', '--hard', first)
    fold = commit('both' if CONTROL else 'try a flag', flag=1, risky=1)
    git('cherry-pick', undo)
    later = land('later', later=1)
    thaw()
    shipped = until(lambda: ever(lambda files: 'risky' in files), 15)
    tell(fold, later)
    return shipped


main(scenario)
