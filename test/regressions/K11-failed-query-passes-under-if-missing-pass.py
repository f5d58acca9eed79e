"""With `if_missing: pass`, a Prometheus that refuses the query counts as having no data, and a bad build succeeds.
Right: a query that fails does not pass."""
import time

from harness.builds import service, ship
from harness.rig import CONTROL, apply, main, mock, show, start_fleet, web


def scenario():
    hosts = start_fleet()  # noqa: F841
    errors = ['0']

    def prometheus(method, path, body):
        if errors[0] != '0' and not CONTROL:
            return 401, {'status': 'error', 'error': 'the token has expired'}
        return 200, {'status': 'success', 'data': {'resultType': 'vector', 'result': [{'metric': {}, 'value': [time.time(), errors[0]]}]}}
    mock(9090, prometheus)
    apply(service(rollout={'waves': [30, 100], 'bake': '2s', 'deadline': '30s', 'compare': [
        {'name': 'errors', 'prometheus': 'http://127.0.0.1:9090', 'query': 'errors{build="$build"}', 'max': 0.01, 'if_missing': 'pass'}]}))
    ship('sound')
    errors[0] = '0.9'
    web('out', 'bad')
    code, _ = show('ship', 'out', '-s', 'web')
    show('show', 'web', lines=30)
    return code == 0


main(scenario)
