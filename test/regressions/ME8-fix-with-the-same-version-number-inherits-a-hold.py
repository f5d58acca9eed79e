"""A held commit, which also raised the version number, is taken off the branch by a force push. A fix raises the number to the same value,
inherits the hold, and does not ship. In the control it has another number."""
from harness.rig import CONTROL, git, main
from harness.trains import all_serve, begin, freeze, hold, land, live, tell, thaw


def scenario():
    first = begin(hold=True)
    freeze()
    hold(land('risky', risky=1, version=2))
    thaw()
    git('reset', '-q', '--hard', first)
    live(land('other', other=1))
    fix = land('security fix', fix=1, version=3 if CONTROL else 2)
    shipped = all_serve('fix', 15)
    tell(fix)
    return not shipped


main(scenario)
