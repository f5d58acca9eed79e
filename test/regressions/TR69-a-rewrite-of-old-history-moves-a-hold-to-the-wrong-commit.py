"""A force push rewrites the branch from before the first commit that the service knows, as when an old file is purged from history.
The hold passes to the tip instead of the held commit's copy. The next commit ships with the held change, and without the tip's, which was live.
CASE=waiting: the tip was not live yet."""
import time

from harness.rig import CASE, CONTROL, git, main, until
from harness.trains import begin, commit, ever, freeze, hold, land, live, push, seen, tell, thaw


def scenario():
    first = begin(hold=True)
    freeze()
    risky = land('risky', risky=1)
    hold(risky)
    sound = land('sound', sound=1)
    if not CASE:
        thaw()
        live(sound)
    git('reset', '-q', '--hard', first)
    commit('inserted') if CONTROL else git('commit', '-q', '--amend', '-m', 'first, in better words')
    git('cherry-pick', risky, sound)
    tip = seen(push())
    if CASE:
        thaw()
    later = land('later', later=1)
    shipped = until(lambda: ever(lambda files: 'risky' in files), 20)
    time.sleep(1)
    tell(risky, tip, later)
    return shipped


main(scenario)
