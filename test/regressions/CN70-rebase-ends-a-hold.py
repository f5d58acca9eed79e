"""An earlier commit is taken out of the branch by a rebase. The held commit after it gets a new id, and ships without a word.
Right: the same change stays held, or the service waits for a person."""
from harness.rig import CONTROL, git, main, until
from harness.trains import begin, ever, freeze, head, hold, land, live, push, seen, tell, thaw


def scenario():
    first = begin()
    freeze()
    mistake = land('pushed by mistake', mistake=1)
    risky = land('risky', risky=1)
    hold(risky)
    thaw()
    live(mistake)
    if not CONTROL:
        git('rebase', '-q', '--onto', first, mistake)
        seen(push())
    shipped = until(lambda: ever(lambda files: 'risky' in files), 20)
    tell(risky, head())
    return shipped


main(scenario)
