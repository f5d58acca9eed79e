"""`git revert --reference` names its commit by a short id, and is not seen as a revert. The reverted commit passes a gate, and `where` calls it live.
Its release must stay at the gate."""
import time

from harness.rig import CONTROL, git, main, until
from harness.trains import begin_with_gate, ever, land, order, reaches, revert, tell


def scenario():
    begin_with_gate()
    bad = reaches(land('bad', bad=1), 'at_gate')
    revert(*([] if CONTROL else ['--reference']), bad)
    git('commit', '-q', '--amend', '-m', 'Revert "bad"\n\n' + git('log', '-1', '--format=%b'))
    print(git('log', '-1', '--format=%B'))
    reaches(land('other', other=1), 'at_gate')
    order('approve', 'web')
    passed = until(lambda: ever(lambda files: 'bad' in files, hosts=[1, 2]), 10)
    time.sleep(2)
    tell(bad)
    return passed


main(scenario)
