"""`ship --build` accepts a build whose upload was interrupted, so that no store has it. The rollout holds the service until its deadline.
It should be refused, or end soon."""
import glob, os, signal

from harness.rig import CONTROL, apply, main, show, start_fleet, web_service
from harness.stores import QUICK, background, begin_slow_ship, finish, ship


def scenario():
    start_fleet()
    apply(web_service(QUICK))
    ship('1')
    builds = lambda: {os.path.basename(path) for path in glob.glob('fleet/data/store-*/builds/' + '?' * 64)}
    chosen = first = builds().pop()
    client = begin_slow_ship('2')
    client.send_signal(signal.SIGINT), finish(client, 30)
    if not CONTROL:
        chosen = (builds() - {first}).pop()
    code = finish(background('ship', '-s', 'web', '--build', chosen[:12]), 150)
    show('status')
    return code is None


main(scenario)
