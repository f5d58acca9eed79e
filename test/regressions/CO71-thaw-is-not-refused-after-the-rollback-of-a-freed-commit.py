"""A commit is held, overtaken, freed, shipped and rolled back. `thaw` is not refused and names nothing, and the fault ships again.
With CASE=reworded it is never held, and its message is amended after the rollback. The control does neither."""
import time

from harness.rig import CASE, CONTROL, git, main, need, until
from harness.trains import begin, ever, freeze, hold, land, live, order, push, refused, seen, served, tell, thaw


def scenario():
    begin(hold=True)
    freeze()
    if CONTROL or CASE == 'reworded':
        other = land('other', other=1)
        thaw(), live(other)
        bad = land('harmful', harm=1)
    else:
        hold(bad := land('harmful', harm=1))
        other = land('other', other=1)
        thaw(), live(other)
        order('free', bad)
    live(bad)
    order('rollback', 'web', '--reason', 'it does harm')
    need(until(lambda: 'harm' not in served(), 20), 'no rollback')
    back = time.time() + 1
    if CASE == 'reworded' and not CONTROL:
        git('commit', '-q', '--amend', '-m', 'harmful, in other words'), seen(push())
    if refused('thaw', 'web'):
        return False
    land('unrelated', unrelated=1)
    shown = until(lambda: ever(lambda files: 'harm' in files, back), 30)
    tell(bad)
    return shown


main(scenario)
