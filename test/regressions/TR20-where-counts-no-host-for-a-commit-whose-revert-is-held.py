"""A live commit's revert is held, and a later commit ships without the revert. `where` says that the commit is live on 0 hosts, and all serve it.
It must count them."""
from harness.rig import CONTROL, main, need, until
from harness.trains import all_serve, begin, freeze, land, live, push, refused, revert, seen, tell, thaw, where


def scenario():
    begin(hold=True)
    feature = live(land('feature', feature=1))
    freeze()
    revert(feature)
    if refused('hold', seen(push()), '--reason', 'not yet'):
        return False
    thaw()
    if not CONTROL:
        live(land('other', other=1))
    need(all_serve('feature', 5), 'the revert has shipped')
    tell(feature)
    return not until(lambda: where(feature)['live_hosts'] == 3, 5)


main(scenario)
