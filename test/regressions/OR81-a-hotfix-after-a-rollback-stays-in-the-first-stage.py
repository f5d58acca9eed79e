"""With two stages and no gate, a fix that `ship --commit` sends after a rollback never leaves the first, if a later commit waits.
The control has a freeze for the rollback."""
from harness.rig import CONTROL, main, show
from harness.trains import all_serve, begin_with_gate, built, freeze, land, live, order, tell


def scenario():
    begin_with_gate({})
    live(land('harmful', harm=1))
    freeze() if CONTROL else order('rollback', 'web')
    fix = land('the fix', harm=None, hotfix=1)
    built(fix), land('must not ship', unfinished=1)
    order('ship', '--commit', fix, '-s', 'web', '--despite-freeze')
    arrived = all_serve('hotfix', 20)
    show('status', 'web', lines=30), tell()
    return not arrived


main(scenario)
