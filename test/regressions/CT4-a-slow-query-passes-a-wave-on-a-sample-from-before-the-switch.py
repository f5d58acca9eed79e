"""The comparison's query takes Prometheus three seconds. Fleetwave reads the figure first, and asks for the age of the samples afterwards.
If the host is scraped in between, the old build's figure is taken for a fresh one. A build whose error ratio is 1 succeeds on a limit of 0.1.
Right: it is rolled back. In the control Prometheus answers at once."""
import json
import time
import urllib.request

from harness.builds import service
from harness.clients import add_job, figure
from harness.outside import prometheus
from harness.rig import CONTROL, apply, main, mock, must_fw, need, show, start_fleet, until, web


def slowly(method, path, body):
    """Passes on a real Prometheus's answer unchanged. That to the heavy query comes late."""
    answer = json.load(urllib.request.urlopen('http://127.0.0.1:9090' + path, body.encode() or None))
    if 'query=max' in path + body and not CONTROL:
        time.sleep(3)
    return 200, answer


def scenario():
    hosts = start_fleet()
    for version, errors in ('v1', 0), ('v2', 1):
        web(version, version, handle=f'''
            if self.path == "/metrics": return self.say(200, 'requests_total{{code="200"}} 1\\n')
            if self.path == "/figures": return self.say(200, 'error_ratio {errors}\\n')''')
    apply(service()), must_fw('ship', 'v1', '-s', 'web')
    prometheus(hosts), add_job('/figures', '20s', with_host=True), mock(9091, slowly)
    compare = {'name': 'errors', 'prometheus': 'http://127.0.0.1:9091', 'query': 'max(error_ratio{host=~"$hosts"})', 'max': 0.1}
    apply(service(hosts={'name': 'us-east-1'}, rollout={'waves': [100], 'bake': '2s', 'deadline': '80s', 'compare': [compare]}), '--allow-stop')
    need(until(lambda: figure('max(time() - timestamp(error_ratio{host="us-east-1"}))') < 5, 40), 'the host is not scraped')
    code = show('ship', 'v2', '-s', 'web', lines=3)[0]
    need(code in (0, 3), 'the rollout did not end')
    show('show', 'web')
    print('Prometheus now gives', figure('max(error_ratio{host="us-east-1"})'))
    return code == 0


main(scenario)
