"""A culprit has got its fix, and is rolling out. `where --wait` prints "rolling out" and exits with 3 at once, which means failed, reverted or dropped.
Right: it waits, and exits with 0. The control asks about the fix."""
from harness.rig import CONTROL, main, show
from harness.trains import begin, land, live, reaches


def scenario():
    begin(rollout={'bake': '8s'})
    culprit = reaches(land('break it', broken=1), 'failed', seconds=90)
    fix = land('mend it', mended=1)
    reaches(culprit, 'rolling_out')
    code, _ = show('where', fix if CONTROL else culprit, '--wait', '60s')
    live(culprit)
    show('where', culprit, '--wait', '60s')
    return code == 3


main(scenario)
