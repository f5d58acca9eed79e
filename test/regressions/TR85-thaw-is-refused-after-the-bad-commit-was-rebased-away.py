"""After a rollback a colleague merges something, and the bad commit is then removed by a rebase. `thaw` says that it would ship again.
The control removes both commits."""
from harness.rig import CONTROL, git, main
from harness.trains import begin, commit, land, live, order, push, refused, seen


def scenario():
    first = begin()
    bad = live(land('harmful', harm=1))
    order('rollback', 'web')
    land('unrelated', other=1)
    if CONTROL:
        git('reset', '-q', '--hard', first), commit('another', another=1)
    else:
        git('rebase', '-q', '--onto', first, bad)
    seen(push())
    return refused('thaw', 'web')


main(scenario)
