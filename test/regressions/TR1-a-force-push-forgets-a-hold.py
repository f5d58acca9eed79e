"""A force push drops the commit after a held one. The held commit is queued anew without its order, and ships. It must stay held.
CASE=back: a force push drops the held commit itself, and a second one puts it back."""
from harness.rig import CASE, CONTROL, git, main, until
from harness.trains import begin, commit, ever, freeze, hold, land, live, push, stage, tell, thaw


def scenario():
    first = begin()
    freeze()
    risky = land('risky', risky=1)
    hold(risky)
    thaw()
    mistake = land('pushed by mistake', mistake=1)
    if not CONTROL:
        git('reset', '-q', '--hard', first if CASE else risky)
        if CASE:
            live(land('from an old clone', other=1))
            git('reset', '-q', '--hard', risky)
            commit('on top again', top=1)
        push()
        until(lambda: stage(mistake) == 'dropped', 90)
    shipped = until(lambda: ever(lambda files: 'risky' in files), 15)
    tell(risky)
    return shipped


main(scenario)
