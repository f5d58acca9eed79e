"""A force push drops two live commits of a frozen service. `where` says that the older is live on 0 hosts, and all still serve it.
It must count them."""
from harness.rig import CONTROL, git, main, need, until
from harness.trains import all_serve, begin, freeze, land, live, reaches, tell, where


def scenario():
    first = begin()
    leak = live(land('leaks a password', leak=1))
    if not CONTROL:
        live(land('other', other=1))
    freeze()
    git('reset', '-q', '--hard', first)
    land('other, without the password', other=1)
    reaches(leak, 'dropped')
    need(all_serve('leak', 5), 'the hosts have left it')
    tell(leak)
    return not until(lambda: where(leak)['live_hosts'] == 3, 5)


main(scenario)
