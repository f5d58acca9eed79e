"""Prometheus no longer scrapes one host, and a build fails every purchase only there. The comparison passes on the figures of the other two.
Right: that build does not succeed. In the control all hosts are scraped."""
import json
import os
import signal
import time

from harness.builds import service
from harness.outside import NAMES, metered, prometheus
from harness.rig import CONTROL, apply, get, main, must_fw, need, processes, show, start_fleet, write


def scenario() -> bool:
    hosts = start_fleet()
    metered('v1', '1'), metered('v2', '2', fails=f'os.environ["FLEETWAVE_HOST"] == "{NAMES[2]}"')
    apply(service()), must_fw('ship', 'v1', '-s', 'web')
    query = 'sum(rate(requests_total{code="500",host=~"$hosts"}[$window])) / sum(rate(requests_total{host=~"$hosts"}[$window]))'
    compare = {'name': 'errors', 'prometheus': prometheus(hosts), 'query': query, 'max_ratio': 1.5, 'tolerance': 0.001}
    if not CONTROL:
        config = json.load(open('prometheus.yml'))
        config['scrape_configs'][0]['static_configs'].pop()
        write('prometheus.yml', json.dumps(config))
        os.kill(next(iter(processes('--config.file=prometheus.yml'))), signal.SIGHUP)
    apply(service(rollout={'waves': [100], 'bake': '8s', 'deadline': '90s', 'compare': [compare]}))
    time.sleep(10)  # The stable build needs figures for one bake.
    code = show('ship', 'v2', '-s', 'web')[0]
    need(code in (0, 3), 'the rollout did not end')
    return code == 0 and get(hosts[2], '/buy')[0] == 500


main(scenario)
