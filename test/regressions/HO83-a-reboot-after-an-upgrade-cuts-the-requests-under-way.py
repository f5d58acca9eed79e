"""A host gets the new package, and is shut down while its supervisor is still of the last release. `drain` kills that at once, and so cuts requests of 2 s.
Right: they are answered. In the control the supervisor is of the new version. Needs RELEASED."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness.hosts import GRACEFUL, QUICK, agent, data_folder, main, post, released_host, ship, site, small_fleet, stop
from harness.rig import CONTROL, apply, must_fw, web_service


def scenario():
    small_fleet() if CONTROL else released_host()
    site(GRACEFUL)
    apply(web_service(QUICK, ', data: db, replace: stop-first'))
    ship('web', '1')
    stop('h1'), agent(), time.sleep(5), stop('h1')
    requests = [ThreadPoolExecutor().submit(post, '/sleep/2') for _ in range(5)]
    time.sleep(0.3)
    must_fw('drain', '--data', data_folder())
    print(answers := [request.result() for request in requests])
    return any(status != 200 for status, _ in answers)


main(scenario)
