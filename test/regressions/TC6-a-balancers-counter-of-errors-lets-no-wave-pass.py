"""The comparison reads a balancer's counter of errors, which has a series for each host that has ever failed a request. One host has, long ago.
Fleetwave then counts only targets of the balancer's job, which has none for any host, and says that Prometheus does not scrape the other two,
although each has a target that is up. A sound build is rolled back at its deadline. Version 0.5.0 ships it.
Right: it succeeds. In the control no host has ever failed a request."""
import json
import os
import signal

from harness.builds import service
from harness.clients import figure
from harness.outside import metered, prometheus
from harness.rig import CONTROL, PYTHON, apply, main, must_fw, need, processes, show, start_fleet, until, web, write


def add_balancer():
    errors = '' if CONTROL else 'balancer_errors_total{host="eu-west-1"} 1'
    web('balancer', handle=f'''return self.say(200, '{errors}\\n')''')
    os.spawnlp(os.P_NOWAIT, 'env', 'env', '-C', 'balancer', 'PORT=9101', PYTHON, 'app.py')
    config = json.load(open('prometheus.yml'))
    config['scrape_configs'].append({'job_name': 'balancer', 'static_configs': [{'targets': ['127.0.0.1:9101']}]})
    write('prometheus.yml', json.dumps(config))
    os.kill(next(iter(processes('--config.file=prometheus.yml'))), signal.SIGHUP)
    need(until(lambda: figure('sum(up)') == 4, 70), 'Prometheus has not read the balancer')


def scenario():
    hosts = start_fleet()
    metered('v1', '1'), metered('v2', '2')
    apply(service()), must_fw('ship', 'v1', '-s', 'web')
    query = 'sum(rate(balancer_errors_total{host=~"$hosts"}[$window])) or vector(0)'
    compare = {'name': 'errors', 'prometheus': prometheus(hosts), 'query': query, 'max': 0.1}
    add_balancer()
    apply(service(rollout={'waves': [100], 'bake': '5s', 'deadline': '40s', 'compare': [compare]}))
    code = show('ship', 'v2', '-s', 'web', lines=3)[0]
    need(code in (0, 3), 'the rollout did not end')
    return code == 3


main(scenario)
