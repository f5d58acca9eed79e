"""A live commit is taken off the branch by a force push, and its replacement goes live. When that fails, hosts run the dropped commit again.
Right: they pass over it, as they do if it was reverted, which the control does."""
import os, time

from harness.rig import CONTROL, git, main, need, until, write
from harness.trains import all_serve, begin, ever, land, live, tell


def scenario():
    first = begin()
    bad = live(land('wrong prices', bad=1))
    if CONTROL:
        git('revert', '-n', bad)
    else:
        git('reset', '-q', '--hard', first)
    live(land('Take it out' + (f'\n\nThis reverts commit {bad}.' if CONTROL else ''), base=None, new=1))
    need(all_serve('new'), 'the replacement is not served')
    time.sleep(2)
    since = time.time()
    write('/run/needs.new', 'base')
    os.rename('/run/needs.new', '/run/needs')
    until(lambda: ever(lambda files: 'base' in files, since), 40)
    time.sleep(3)
    tell(bad)
    return ever(lambda files: 'bad' in files, since)


main(scenario)
