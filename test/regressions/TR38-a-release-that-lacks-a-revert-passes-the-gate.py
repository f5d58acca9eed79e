"""A commit at a gate is reverted, and the revert is held. The next release still has the reverted commit, and passes the gate on a plain `approve`.
It must stay there, as the commit's own release does."""
from harness.rig import CONTROL, main, show, until
from harness.trains import begin_with_gate, ever, freeze, land, push, reaches, refused, revert, seen, tell, thaw


def scenario():
    begin_with_gate(hold=True)
    bad = reaches(land('bad', bad=1), 'at_gate')
    freeze()
    revert(bad)
    if refused('hold', seen(push()), '--reason', 'not yet'):
        return False
    thaw()
    if not CONTROL:
        reaches(land('other', other=1), 'at_gate')
    show('approve', 'web')
    passed = until(lambda: ever(lambda files: 'bad' in files, hosts=[1, 2]), 10)
    tell(bad)
    return passed


main(scenario)
