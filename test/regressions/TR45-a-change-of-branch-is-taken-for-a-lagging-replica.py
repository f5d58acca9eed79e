"""`source.branch` is changed to a release branch that is older than a live revert. `apply` confirms it, and the hosts stay on the old branch.
They must follow the new one, or `apply` must be refused."""
from harness.rig import CONTROL, main, show, write
from harness.trains import all_serve, begin, commit, land, live, push, refused, revert, service, tell


def scenario():
    begin()
    feature = live(land('feature', feature=1))
    push('release')
    commit('remove the feature', feature=None) if CONTROL else revert(feature)
    live(push())
    write('service.yaml', service(branch='release'))
    if refused('apply', 'service.yaml'):
        return False
    followed = all_serve('feature', 75)
    tell()
    show('status', 'web', lines=30)
    return not followed


main(scenario)
