"""A host is relabelled into a second service while it is down. It reaches the stores with its old certificate, renews that, and is refused the new build for as long as those links last.
Right: it fetches the build within seconds."""
import signal, time

from harness.hosts import HOST, QUICK, agent, empty, main, nodes, read, ship, shut_down_host, small_fleet
from harness.rig import CONTROL, apply, get, must_fw, need, show, until, web, web_service


def scenario():
    small_fleet()
    web('build')
    apply(web_service(QUICK))
    ship('web', '1')
    shut_down_host()
    empty('h1/data')
    if CONTROL:
        agent()
        need(until(lambda: get(HOST)[0] == 200, 30), 'the host did not return')
        time.sleep(3)
    must_fw('hosts', 'label', 'h1', '--set', 'api=yes', '--reason', 'test')
    apply(web_service(QUICK + 'hosts: {api: "yes"}\n').replace('name: web', 'name: api').replace('8080', '8081'))
    ship('api', '2', '--detach')
    time.sleep(2)
    if not CONTROL:
        fetched = read('h1.log').count('has a build')
        nodes['c1'][0].send_signal(signal.SIGSTOP)  # The controller answers a moment later than the store, as a distant one does.
        agent()
        until(lambda: read('h1.log').count('has a build') > fetched, 0.8)
        nodes['c1'][0].send_signal(signal.SIGCONT)
    began = time.time()
    served = until(lambda: get(HOST, port=8081)[1] == '2', 45)
    print(f'The second service serves: {bool(served)}, after {time.time() - began:.0f} s')
    show('status')
    return not served


main(scenario)
