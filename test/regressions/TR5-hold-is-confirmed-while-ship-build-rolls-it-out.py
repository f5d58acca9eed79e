"""`hold` is confirmed while a rollout from `ship --build` carries the commit. The rollout goes on, and every host gets the commit.
It must be refused, as it is after `ship --commit`, or stop the rollout."""
import time

from harness.rig import CONTROL, apply, main
from harness.trains import all_serve, begin, built, freeze, land, order, refused, service, tell


def scenario():
    begin(hold=True)
    apply(service(hold=True, rollout={'waves': [30, 100], 'bake': '5s'}))
    freeze()
    risky = land('risky', risky=1)
    build = built(risky)
    order('ship', '-s', 'web', '--despite-freeze', '--detach', *(['--commit', risky] if CONTROL else ['--build', build]))
    if refused('hold', risky, '--reason', 'it corrupts data'):
        return False
    everywhere = all_serve('risky', 25)
    time.sleep(6)
    tell(risky)
    return everywhere


main(scenario)
