"""A commit is reverted, brought back by a revert of that revert, and reverted again by its own id. The release that brought it back passes its gate.
It has a reverted commit, and must stay there."""
import time

from harness.rig import CONTROL, main, need
from harness.trains import all_serve, begin_with_gate, built, commit, ever, freeze, land, order, push, reaches, revert, seen, tell, thaw


def scenario():
    begin_with_gate()
    bad = reaches(land('bad', bad=1), 'at_gate')
    undo = revert(bad)
    commit('other', other=1)
    again = revert(undo)
    freeze()
    built(seen(push()))
    time.sleep(2)
    thaw()
    reaches(again, 'at_gate')
    revert(again if CONTROL else bad)
    reaches(push(), 'at_gate')
    order('approve', 'web')
    need(all_serve('other'), 'nothing passed the gate')
    time.sleep(1)
    tell(bad, again)
    return ever(lambda files: 'bad' in files, hosts=[1, 2])


main(scenario)
