"""Once another rollout has begun, `hosts` no longer shows that hosts serve the withdrawn build: it shows them as running nothing.
It should name the build that each host serves."""
import time

from harness.rig import apply, main, need, show, start_fleet, web_service
from harness.stores import QUICK, SLOW_START, ask, patient, served, ship, withdraw_slowly


def scenario():
    hosts = start_fleet()
    apply(patient(web_service(QUICK)))
    ship('1', before=SLOW_START), ship('2')
    withdraw_slowly(hosts)
    ship('3', '--detach', before=SLOW_START)
    time.sleep(10)
    show('hosts'), show('status')
    print('hosts serve', served(hosts))
    need(set(served(hosts)) <= {'1', '2', '3'}, 'a host is down')
    return not all(host['services'][0]['serving_build'] for host in ask('hosts')['hosts'])


main(scenario)
