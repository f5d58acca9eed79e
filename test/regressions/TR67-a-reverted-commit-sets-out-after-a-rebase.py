"""A commit and its revert wait behind a freeze. A rebase takes out an earlier commit. After the thaw the reverted commit goes to every host."""
from harness.rig import CONTROL, git, main
from harness.trains import begin, ever, freeze, land, live, push, reaches, revert, seen, tell, thaw


def scenario():
    first = begin(build='if [ -f app/f/other ] && [ ! -f app/f/bad ]; then sleep 10; fi; sh -e build.sh')
    freeze()
    land('pushed by mistake', mistake=1)
    other = land('other', other=1)
    bad = land('bad', bad=1)
    revert(bad)
    push()
    reaches(bad, 'reverted')
    if not CONTROL:
        git('rebase', '-q', '--onto', first, other + '^')
    tip = seen(push())
    thaw()
    live(tip)
    tell(git('rev-parse', 'HEAD^'))
    return ever(lambda files: 'bad' in files)


main(scenario)
