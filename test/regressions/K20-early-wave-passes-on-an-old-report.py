"""The first wave's host falls silent 8 s into a bake of 10 s, and the build dies there at once. The next wave opens all the same, and the
bad build reaches every host. A wave must not open until its hosts have been heard from at the end of the bake."""
import os, time

from harness.operations import AGENTS as HOSTS
from harness.pauses import begin, pause, resume, status, web_that_can_fail
from harness.rig import CONTROL, apply, get, main, need, show, start_fleet, until, web, web_service, write


def scenario():
    hosts = start_fleet()
    web_that_can_fail()
    apply(web_service('rollout: {waves: [33, 100], bake: 10s}', ', user: root'))
    web('v2', '2', handle=f'if os.path.exists({os.path.abspath("die")!r} + os.environ["FLEETWAVE_HOST"]): os._exit(1)')
    begin('ship', 'v2', '--service', 'web')
    reached = until(lambda: (r := status('web').get('rollout', {})) and not r.get('ending') and (r.get('waves') or [{}])[0].get('reached'), 40)
    first = [i for i, host in enumerate(hosts) if get(host)[1] == '2']
    need(reached and len(first) == 1, 'the first wave did not begin to bake')
    began = int(reached.get('wallUnixMs') or reached['wall_unix_ms']) / 1000
    need(time.time() < began + 7, 'the bake was seen too late')
    time.sleep(began + 8 - time.time())
    if not CONTROL:
        pause(HOSTS[first[0]])
    write('die' + HOSTS[first[0]], '')
    need(get(hosts[first[0]], timeout=0.3)[0] != 200, 'the build did not die')
    others = [host for i, host in enumerate(hosts) if i not in first]
    spread = until(lambda: all(get(host)[1] == '2' for host in others), 14)
    print(f'{time.time() - began:.1f} s after the bake began, both other hosts serve the bad build: {bool(spread)}')
    show('status', 'web')
    resume(HOSTS[first[0]])
    return bool(spread)


main(scenario)
