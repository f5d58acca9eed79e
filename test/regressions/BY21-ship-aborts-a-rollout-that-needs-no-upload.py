"""`ship` of a build that both stores have already opens its waves at once. If the client cannot reach the stores, it aborts that healthy rollout two minutes later.
A rollout that has its build should not depend on the client. CASE=interrupt: Ctrl-C during the bake aborts it too."""
import signal, time

from harness.rig import CASE, CONTROL, apply, main, start_fleet, until, web_service
from harness.stores import CLIENT, QUICK, STORES, all_serve, background, finish, firewall, running, served, ship


def scenario():
    hosts = start_fleet()
    apply(web_service(QUICK))
    ship('1'), ship('2')
    apply(web_service(f'rollout: {{waves: [100], bake: {15 if CASE else 140}s}}'))
    if not CONTROL:
        firewall(f'meta skgid {CLIENT} ip daddr {{ {", ".join(STORES.values())} }} reject')
    client = background('ship', '-s', 'web', 'v1')
    until(lambda: client.poll() is not None or all_serve(hosts, '1', 0.5), 170)
    opened = served(hosts) == ['1'] * 3
    if CASE == 'interrupt':
        time.sleep(3), client.send_signal(signal.SIGINT)
    finish(client, 170)
    until(lambda: not running(), 30), time.sleep(5)
    print('hosts serve', served(hosts))
    return opened and served(hosts) != ['1'] * 3


main(scenario)
