"""A list is filled into a pattern without parentheses. Prometheus calls a target HOST:PORT, so a query says instance=~"$hosts:8080", as it would in Grafana.
That becomes "a|b|c:8080", which matches only the last host. The build fails every purchase on the other two. Right: it is rolled back, or `apply` refuses the query."""
from harness.builds import service
from harness.outside import NAMES, metered, prometheus, queries
from harness.rig import CONTROL, apply, get, main, must_fw, show, start_fleet, write


def scenario():
    hosts = start_fleet()
    metered('v1', '1'), metered('v2', '2')
    apply(service()), must_fw('ship', 'v1', '-s', 'web')
    chosen = 'instance=~"($hosts):8080"' if CONTROL else 'instance=~"$hosts:8080"'
    query = f'sum(rate(requests_total{{code="500",{chosen}}}[$window])) / sum(rate(requests_total{{{chosen}}}[$window]))'
    write('service.yaml', service(rollout={'waves': [100], 'bake': '8s', 'compare': [{'name': 'errors', 'prometheus': prometheus(hosts), 'query': query, 'max': 0.05}]}))
    if show('apply', 'service.yaml')[0]:
        return False
    must_fw('ship', 'v2', '-s', 'web')
    print(asked := queries()[-1])
    metered('v3', '3', fails=f'os.environ["FLEETWAVE_HOST"] != {max(NAMES, key=asked.rfind)!r}')
    code = show('ship', 'v3', '-s', 'web')[0]
    show('show', 'web')
    print('purchases get', [get(host, '/buy')[0] for host in hosts])
    return code == 0


main(scenario)
