"""With stages, once the newest rollout is two minutes old, a `rollback` just after another is not refused: it takes the good build 2 from every stage.
Right: the second is refused, and all hosts serve build 2."""
import time

from harness.orders import STAGES, await_rollouts, await_served, served, service, ship
from harness.rig import CONTROL, apply, main, must_fw, need, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    apply(service(more=STAGES))
    ship(1), must_fw('approve', 'web'), await_rollouts(2)
    ship(2), ship(3)
    must_fw('approve', 'web'), await_rollouts(5)
    need(served(hosts) == ['3', '2', '2'], f'hosts serve {served(hosts)}')
    if not CONTROL:
        time.sleep(122)
    need(show('rollback', 'web')[0] == 0, 'the first rollback failed')
    await_served(hosts, 2)
    show('rollback', 'web')
    until(lambda: served(hosts) == ['1'] * 3, 8)
    print('hosts serve', served(hosts))
    return '1' in served(hosts)


main(scenario)
