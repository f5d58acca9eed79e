"""A comparison adds two gauges with one selector, {__name__=~"queued_reads|queued_writes"}, which Prometheus answers and `apply` accepts.
Fleetwave's own question about the age of those samples is invalid, since timestamp() drops the names. So no wave passes, and every sound
build is rolled back at its deadline. Right: it succeeds. The control adds the same gauges with a plus."""
from harness.builds import service, try_apply
from harness.clients import figure
from harness.outside import prometheus
from harness.rig import CONTROL, apply, main, must_fw, need, show, start_fleet, web

ONE = 'sum({__name__=~"queued_reads|queued_writes",host=~"$hosts"})'
TWO = 'sum(queued_reads{host=~"$hosts"} + queued_writes{host=~"$hosts"})'


def scenario():
    hosts = start_fleet()
    for version in 'v1', 'v2':
        web(version, version, handle='''
            if self.path == "/metrics": return self.say(200, 'requests_total{code="200"} 1\\nqueued_reads 1\\nqueued_writes 1\\n')''')
    apply(service()), must_fw('ship', 'v1', '-s', 'web')
    compare = {'name': 'queues', 'prometheus': prometheus(hosts), 'query': TWO if CONTROL else ONE, 'max': 100}
    need(figure(compare['query'].replace('$hosts', '.+')) == 6, 'Prometheus does not answer the query')
    if not try_apply(service(rollout={'waves': [100], 'bake': '2s', 'deadline': '40s', 'compare': [compare]})):
        return False
    code = show('ship', 'v2', '-s', 'web', lines=4)[0]
    need(code in (0, 3), 'the rollout did not end')
    return code == 3


main(scenario)
