"""A rollout whose file has a comparison is running when the controllers are lost. The backup's file has none. The operator runs `keep`, applies the file again as the manual says,
and runs the `resume` that `keep` has advised. The rollout then succeeds without one comparison. Right: it is compared, or `resume` is refused. The control applies the file before `keep`."""
import time

from harness.operations import backup, expect, fleet, history, idle, restore, service, ship
from harness.rig import CONTROL, apply, main, mock, need, show, until


def scenario():
    fleet(), apply(service()), ship('b1'), backup()
    bad = []
    mock(9090, lambda *_: (200, {'status': 'success', 'data': {'resultType': 'vector', 'result': [{'metric': {}, 'value': [time.time(), str(len(bad) * 9)]}]}}))
    file = service().replace('bake: 0s', 'bake: 25s, compare: [{name: errors, prometheus: "http://127.0.0.1:9090", query: \'errors{build="$build"}\', max: 1, interval: 2s}]')
    apply(file), ship('b2', '--detach'), expect('b2', ended=False)
    restore(), bad.append('the build now fails its comparison')
    if CONTROL:
        apply(file)
    show('keep', '--thaw'), print(apply(file))
    if show('resume', 'web')[0] == 4 and not CONTROL:
        return False
    need(until(idle, 90), 'the rollout does not end'), show('history', 'web')
    return history()[0]['ending']['outcome'] == 'OUTCOME_SUCCEEDED'


main(scenario)
