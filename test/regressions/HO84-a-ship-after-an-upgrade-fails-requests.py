"""A start-first service with data has one event stream open, and short POSTs. A ship comes just after its agent's upgrade. The agent kills the
supervisor of the last release in full traffic. Right: no POST fails. The control has no stream. Needs RELEASED."""
import time

from harness.hosts import HOST, QUICK, agent, background, load, main, released_host, ship, site, stop
from harness.rig import CONTROL, apply, get, web_service


def scenario():
    released_host()
    site()
    apply(web_service(QUICK, ', data: db, replace: start-first'))
    ship('web', '1')
    stop('h1'), agent(), time.sleep(5)
    if not CONTROL:
        background(get, HOST, '/events')
    any_failed = load('/sleep/0.3', 0.05)
    began = time.time()
    ship('web', '2')
    print(f'The ship took {time.time() - began:.0f} s')
    return any_failed()


main(scenario)
