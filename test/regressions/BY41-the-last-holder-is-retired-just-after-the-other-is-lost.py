"""One of two stores loses its disk and stays down. 8 s later `hosts retire` lets the other go, although it alone has the builds.
Right: it refuses. The control waits 45 s."""
import shutil, time

from harness.hosts import QUICK, main, ship, site, small_fleet, stop
from harness.rig import CONTROL, apply, show, web_service


def scenario():
    small_fleet()
    site()
    apply(web_service(QUICK))
    ship('web', '1')
    stop('s1'), shutil.rmtree('data/s1')
    time.sleep(45 if CONTROL else 8)
    return show('hosts', 'retire', 's2', '--reason', 'replaced')[0] == 0


main(scenario)
