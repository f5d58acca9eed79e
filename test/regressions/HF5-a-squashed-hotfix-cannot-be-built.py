"""A commit is held, so hosts run one that Fleetwave has made. Somebody makes a fix on top of that, as the manual says, and the request is squashed with
a message that quotes its commits' messages, as GitHub's does. The builder takes the quoted trailer for its own, and cannot check the commit out.
With CASE=count another commit is merged first. The squash then builds, but in its checkout that commit is gone from the history, and a version that counts commits stands still.
Right: it is built as any other. The control's message quotes nothing."""
from harness.rig import CASE, CONTROL, git, main, need, show, until
from harness.trains import begin, commit, freeze, hold, land, live, order, served, stage, tell, thaw


def scenario():
    begin(hold=True, build='sh -e build.sh\ngit rev-list --count HEAD >out/f/count')
    freeze()
    hold(held := land('held', held=1))
    thaw()
    live(land('sound', sound=1))
    git('fetch', '-q', 'origin', '+refs/fleetwave/*:refs/fleetwave/*')
    made = git('for-each-ref', '--format=%(objectname)', 'refs/fleetwave').split()
    need(len(made) == 1, f'Fleetwave has pushed {made}')
    git('checkout', '-q', '-b', 'fix', made[0])
    commit('a fix', fix=1)
    quoted = git('log', '--reverse', '--format=* %B', 'main..fix')
    git('checkout', '-q', 'main')
    order('free', held), live(held)
    if CASE == 'count':
        live(land('other', other=1)), live(land('another', another=1))
    before = int(served()['count'])
    git('merge', '-q', '--squash', 'fix')
    squash = land('A fix (#12)' + ('' if CONTROL else '\n\n' + quoted))
    shipped = until(lambda: stage(squash) == 'live', 40)
    tell(squash), show('status', 'web'), show('logs', 'build', squash)
    return not shipped or int(served()['count']) <= before


main(scenario)
