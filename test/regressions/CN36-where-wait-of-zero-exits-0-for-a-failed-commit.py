"""`where --wait 0s`, or a negative time, as from a pipeline whose time is used up, exits 0 ("live") for a commit that has failed.
Right: exit 3, or 5 while it is on its way, or 2."""
from harness.builds import built_service, fate
from harness.rig import CONTROL, apply, main, merge, need, show


def scenario():
    hosts, file = built_service('false')
    first = merge('Begin')
    apply(file)
    need(fate(first) == 'failed', 'the commit did not fail')
    return 0 in [show('where', first, '--wait', wait, lines=0)[0] for wait in (['10s'] if CONTROL else ['0s', '-5s'])]


main(scenario)
