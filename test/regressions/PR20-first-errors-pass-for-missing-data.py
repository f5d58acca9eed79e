"""A counter of errors has no series until the first error. With the manual's ratio, sound builds then wait until their deadline, so its user sets `if_missing: pass`.
A build that fails every purchase now has a figure, and the old hosts have none. Right: that build does not succeed. CONTROL=1 makes the counter at the start."""
import time

from harness.builds import service
from harness.outside import metered, prometheus
from harness.rig import CONTROL, apply, get, main, must_fw, show, start_fleet


def scenario():
    hosts = start_fleet()
    metered('v1', '1', from_the_start=CONTROL), metered('v2', '2', fails='True', from_the_start=CONTROL)
    apply(service()), must_fw('ship', 'v1', '-s', 'web')
    query = 'sum(rate(requests_total{code="500",host=~"$hosts"}[$window])) / sum(rate(requests_total{host=~"$hosts"}[$window]))'
    compare = {'name': 'errors', 'prometheus': prometheus(hosts), 'query': query, 'max_ratio': 1.5, 'tolerance': 0.001, 'if_missing': 'pass'}
    apply(service(rollout={'waves': [30, 100], 'bake': '8s', 'deadline': '90s', 'compare': [compare]}))
    time.sleep(10)
    code = show('ship', 'v2', '-s', 'web')[0]
    show('show', 'web')
    print('purchases get', [get(host, '/buy')[0] for host in hosts])
    return code == 0


main(scenario)
