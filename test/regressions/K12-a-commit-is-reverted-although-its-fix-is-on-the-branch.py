"""A commit's fix is the fourth commit after its revert became due, and neither touches nor names it. The commit is reverted on top of its fix.
The branch builds with it by then, so it must ship."""
from harness.rig import CONTROL, git, main, need, until
from harness.trains import begin, commit, land, push, reaches, seen, stage, tell, where


def scenario():
    begin(on_culprit='revert', revert_after='1s', build='sleep 4; sh -e build.sh')
    early = land('needs a file that was forgotten', broken=1)
    trial = lambda: where(early)['commit'].get('trial', {})
    need(until(lambda: 'held' in trial(), 90), 'it was not held')
    for name in 'abc':
        third = commit(name, **{name: 1})
    third = int(where(seen(push()))['commit']['seq'])
    need(until(lambda: int(trial().get('open', {}).get('reach', 0)) >= third, 120), 'no round tried the three commits')
    commit('the forgotten file' + (f', for {early}' if CONTROL else ''), mended=1)
    git('push', '-q', 'origin', 'main')
    reaches(early, 'live', 'reverted', seconds=120)
    tell(early)
    print(git('log', '--oneline', 'main', at='origin.git'))
    return stage(early) == 'reverted'


main(scenario)
