"""A commit's build goes to every host by `ship --build`. `where` says that the commit is only built, and `where --wait` runs out of time.
It must say live, as it does after `ship --commit`."""
from harness.rig import CONTROL, main, need, show
from harness.trains import all_serve, begin, built, freeze, land, order, tell


def scenario():
    begin()
    freeze()
    fix = land('fix', fix=1)
    build = built(fix)
    order('ship', '-s', 'web', '--despite-freeze', *(['--commit', fix] if CONTROL else ['--build', build]))
    need(all_serve('fix'), 'the hosts lack the fix')
    code, _ = show('where', fix, '--wait', '10s')
    tell(fix)
    return code != 0


main(scenario)
