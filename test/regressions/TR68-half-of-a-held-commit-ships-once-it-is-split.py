"""A held commit is split in two by a force push. Only the second part inherits the hold. The first, with the very same lines, goes to every host."""
from harness.rig import CONTROL, git, main, until
from harness.trains import begin, commit, edit, ever, freeze, hold, land, tell, thaw


def scenario():
    first = begin(hold=True)
    freeze()
    hold(land('risky, with its notes', risky=1, notes=1))
    thaw()
    git('reset', '-q', '--hard', first)
    edit(risky=1) if CONTROL else commit('the code', risky=1)
    tip = land('the notes', notes=1)
    shipped = until(lambda: ever(lambda files: 'risky' in files), 15)
    tell(tip)
    return shipped


main(scenario)
