"""A host is called web1.example, and the query has $hosts between backticks, as PromQL's patterns often are. `apply` accepts it. Fleetwave
escapes the dot for double quotes, so the pattern matches nothing, and `or vector(0)` gives 0. A build that fails every purchase succeeds.
Right: it is rolled back, or `apply` refuses the query. The control has double quotes."""
import json
import subprocess
import threading
import time

from harness.builds import service, try_apply
from harness.clients import figure
from harness.operations import define, fleet, start, token
from harness.outside import metered
from harness.rig import CONTROL, apply, fw, get, main, must_fw, need, show, until, write

NAME, ADDRESS = 'web1.example', '127.74.0.50'
QUERY = 'sum(rate(requests_total{code="500",host=~`$hosts`}[$window])) or vector(0)'


def buy():
    while True:
        get(ADDRESS, '/buy'), time.sleep(0.1)


def scenario():
    fleet()
    define(NAME, 'agent', ADDRESS, '--name', NAME, '--region', 'us-east', '--advertise', f'{ADDRESS}:7400', '--bind', ADDRESS,
           '--token', token('--role', 'host', '--any-host'))
    start(NAME)
    need(until(lambda: '4 of 4 are present' in fw('doctor')[1], 30), 'the host did not join')
    metered('v1', '1'), metered('v2', '2', fails='True')
    apply(service(hosts={'name': NAME})), must_fw('ship', 'v1', '-s', 'web')
    targets = [{'targets': [f'{ADDRESS}:8080'], 'labels': {'host': NAME}}]
    write('prometheus.yml', json.dumps({'global': {'scrape_interval': '1s'}, 'scrape_configs': [{'job_name': 'web', 'static_configs': targets}]}))
    subprocess.Popen(['prometheus', '--config.file=prometheus.yml', '--storage.tsdb.path=tsdb', '--web.listen-address=127.0.0.1:9090'],
                     stdout=open('prometheus.log', 'w'), stderr=subprocess.STDOUT)
    threading.Thread(target=buy, daemon=True).start()
    need(until(lambda: figure('sum(requests_total)'), 90), 'Prometheus has not read the host')
    compare = {'name': 'errors', 'prometheus': 'http://127.0.0.1:9090', 'query': QUERY.replace('`', '"') if CONTROL else QUERY, 'max': 0.1}
    if not try_apply(service(hosts={'name': NAME}, rollout={'waves': [100], 'bake': '10s', 'deadline': '80s', 'compare': [compare]})):
        return False
    code = show('ship', 'v2', '-s', 'web', lines=3)[0]
    need(code in (0, 3), 'the rollout did not end')
    print('failures a second:', figure('sum(rate(requests_total{code="500"}[5s]))'))
    return code == 0


main(scenario)
