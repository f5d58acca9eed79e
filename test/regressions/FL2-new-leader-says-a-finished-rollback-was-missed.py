"""Every host came back from a rollback in time. Later the leader changes while one agent is silent. `status` then says that this host
missed the rollback's deadline and may still serve the bad release. A host that has been seen back must stay so under any leader."""
import time

from harness.pauses import leader, pause, resume, status, web_that_can_fail
from harness.rig import CONTROL, fw, get, main, must_fw, need, show, start_fleet, until, web


def scenario():
    hosts = start_fleet()
    web_that_can_fail('waves: [100], bake: 0s, rollback_deadline: 20s')
    web('v2', '2')
    must_fw('ship', 'v2', '--service', 'web')
    began = time.time()
    must_fw('rollback', 'web', '--reason', 'bad')
    back = lambda: all(get(host)[1] == '1' for host in hosts) and status('web').get('counts', {}).get('healthy') == 3
    need(until(back, 15) and time.time() - began < 17, 'the hosts were not back in time')
    time.sleep(began + 25 - time.time())
    pause('eu-west-1')
    need(until(lambda: 'eu-west-1 is silent' in fw('status')[1], 30), 'the host is not silent')
    need(not status('web').get('overdue'), 'the first leader calls it overdue')
    if not CONTROL:
        first = leader()
        pause(first)
        time.sleep(4)
        resume(first)
    time.sleep(12)
    text = ' '.join(show('status')[1].split())
    print('eu-west-1 serves version', get(hosts[1])[1])
    resume('eu-west-1')
    return 'missed the rollback' in text or 'may still be serving' in text


main(scenario)
