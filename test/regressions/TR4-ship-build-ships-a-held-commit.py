"""`ship --build` rolls out a build that has a held commit, which `ship --commit` refuses. `where` then says held, and live on no host.
It must be refused too, or else `where` must show the commit on the hosts."""
import time

from harness.rig import CONTROL, main, show
from harness.trains import begin, built, freeze, hold, land, served, stage, tell, where


def scenario():
    begin(hold=True)
    freeze()
    risky = land('risky', risky=1)
    fix = land('urgent fix', fix=1)
    build = built(fix)
    hold(risky)
    show('ship', '-s', 'web', '--despite-freeze', *(['--commit', risky] if CONTROL else ['--build', build]))
    time.sleep(1)
    tell(risky, fix)
    return 'risky' in served() and (stage(risky) == 'held' or where(risky)['live_hosts'] == 0)


main(scenario)
