"""A service is rolled back, deleted and made again. `where` says of a new commit that it shipped in the old service's rollout, and was taken back.
It has never shipped, and is being built."""
from harness.rig import CONTROL, apply, main
from harness.trains import begin, commit, land, live, order, push, seen, service, tell, where


def scenario():
    begin()
    bad = live(land('bad', bad=1))
    old = where(bad)['rollout']
    if not CONTROL:
        order('rollback', 'web', '--reason', 'bad')
    order('delete', 'web', '--reason', 'start again')
    commit('new', bad=None, new=1, slow=8)
    new = push()
    apply(service())
    said = where(seen(new))
    tell(new)
    return old in said['explanation']


main(scenario)
