"""One host's agent is down, so a rollout is rolled back at its deadline, without a bar. That host then answers 304 to a client that got the
rolled-back page from another host. Right: the client gets the earlier page. The control orders a rollback, which bars the build."""
import time

from harness.builds import WEB, service, serving
from harness.operations import ADDRESSES, AGENTS, fleet, healthy, idle, start, stop
from harness.rig import CONTROL, PYTHON, apply, get, main, must_fw, need, until, write


def scenario() -> bool:
    fleet()
    run = {**WEB, 'command': f'{PYTHON} -m http.server --bind 127.0.0.1 $PORT', 'health': {'http': '/'}}
    apply(service(run=run, rollout={'waves': [30, 100], 'bake': '2s', 'deadline': '40s'}))
    write('site/index.html', 'earlier'), must_fw('ship', 'site', '-s', 'web')
    stop(AGENTS[2]), time.sleep(2)  # HTTP has whole seconds.
    write('site/index.html', 'later'), must_fw('ship', 'site', '-s', 'web', '--detach')
    copy = until(lambda: next((page for host in ADDRESSES if (page := get(host))[1] == 'later'), None), 40)
    need(copy, 'no host has served the later page')
    if CONTROL:
        must_fw('rollback', 'web')
    need(until(lambda: idle() and serving(ADDRESSES) == ['earlier'] * 3, 90), 'the hosts did not go back')
    start(AGENTS[2]), healthy(AGENTS[2])
    return not until(lambda: get(ADDRESSES[2], '/', {'If-Modified-Since': copy[2]['Last-Modified']})[0] == 200, 15)


main(scenario)
