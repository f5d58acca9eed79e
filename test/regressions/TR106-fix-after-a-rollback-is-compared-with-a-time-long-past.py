"""A release that has run for longer than Prometheus keeps data is rolled back, and the fix is merged. Its last wave is compared with the time
before that release, finds no data, and is rolled back at its deadline. Right: it succeeds, as in the control, where Prometheus forgets nothing."""
import time, urllib.parse

from harness.rig import CONTROL, main, mock, show, until
from harness.trains import begin, land, live, order, reaches, stage, thaw

KEPT = 9999 if CONTROL else 45


def answer(method, path, body):
    at = float(urllib.parse.parse_qs(body).get('time', [time.time()])[0])
    series = [{'metric': {}, 'value': [at, '0.01']}] if time.time() - at < KEPT else []
    return 200, {'status': 'success', 'data': {'resultType': 'vector', 'result': series}}


def scenario():
    mock(9090, answer)
    begin(rollout={'bake': '2s', 'deadline': '30s', 'compare': [
        {'name': 'errors', 'prometheus': 'http://127.0.0.1:9090', 'query': 'max(rate(errors{host=~"$hosts"}[$window]))', 'max_ratio': 2}]})
    live(land('a rare fault', fault=1))
    time.sleep(45)
    order('rollback', 'web', '--reason', 'a customer has found a fault')
    fix = land('the fix', fix=1)
    thaw()
    reaches(fix, 'rolling_out', 'live')
    shipped = until(lambda: stage(fix) == 'live', 45)
    show('history', 'web'), show('where', fix)
    return not shipped


main(scenario)
