"""A bad build has reached its last wave when the controllers are lost. `keep` ends that rollout, and the operator ships the build again.
The new rollout is compared with the time of `keep`, when hosts ran the bad build, and succeeds. Right: it fails its comparison, as in the control,
which restarts the controllers with their data."""
import threading, time, urllib.parse

from harness.operations import CONTROLLERS, backup, expect, fleet, restore, served, service, ship, start, stop
from harness.rig import CONTROL, apply, fw, main, mock, need, show, until
seen = []  # When hosts were looked at, and whether any had the bad build.


def watch():
    while True:
        seen.append((time.time(), 'b2' in served()))
        time.sleep(0.2)


def prometheus(_, path, body):
    asked = urllib.parse.parse_qs(body or urllib.parse.urlparse(path).query)
    at = float(asked.get('time', [time.time()])[0])
    errors = 90 if next((bad for when, bad in reversed(seen) if when <= at), False) else 1
    print(f'{time.time() - at:3.0f} s ago: {errors} errors')
    return 200, {'status': 'success', 'data': {'resultType': 'vector', 'result': [{'metric': {}, 'value': [at, str(errors)]}]}}


def scenario():
    fleet(), mock(9090, prometheus), apply(service()), ship('b1')
    threading.Thread(target=watch, daemon=True).start()
    compare = '{name: errors, prometheus: "http://127.0.0.1:9090", query: \'sum(rate(errors{host=~"$hosts"}[$window]))\', max_ratio: 1.5, interval: 10s}'
    apply(service(bake=f'30s, compare: [{compare}]')), backup(), time.sleep(3)
    ship('b2', '--detach'), expect('b2', ended=False)
    if CONTROL:
        stop(*CONTROLLERS), start(*CONTROLLERS), need(until(lambda: fw('history')[0] == 0, 60), 'no leader')
    else:
        restore(), show('keep', '--thaw')
    show('abort', 'web'), expect('b1'), time.sleep(5)
    code, _ = show('ship', 'b2', '-s', 'web', '--despite-freeze', lines=3)
    need(code in (0, 3), 'the rollout did not end')
    return code == 0


main(scenario)
