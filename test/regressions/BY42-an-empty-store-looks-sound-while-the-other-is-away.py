"""One store's disk is replaced while the other store is down. The empty one's /healthz answers 200, though it has no build.
Right: it objects "until it has every build again". In the control the other store stays up, and the builds come back."""
import shutil, time

from harness.hosts import QUICK, main, nodes, ship, site, small_fleet, start, stop
from harness.rig import CONTROL, apply, get, show, web_service


def scenario():
    small_fleet()
    site()
    apply(web_service(QUICK))
    ship('web', '1'), ship('web', '2')
    stop('h1')  # It could send its own copies.
    if not CONTROL:
        stop('s2')
    stop('s1'), shutil.rmtree('data/s1')
    start('s1', *nodes['s1'][1], '--metrics-listen', '127.0.7.11:9400')
    time.sleep(45)
    whole = [line for line in get('127.0.7.11', '/metrics', port=9400)[1].splitlines() if 'store_builds{state="whole"}' in line]
    print(health := get('127.0.7.11', '/healthz', port=9400)[:2], whole)
    show('doctor')
    return health[0] == 200 and whole[0].endswith(' 0')


main(scenario)
