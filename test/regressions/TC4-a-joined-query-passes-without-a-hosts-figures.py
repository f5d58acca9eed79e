"""The query joins the program's figures to a series of another job that has the host's name, as one does with node_uname_info. On one host of
three the new build is so broken that its figures cannot be scraped. That host still has the other job's series, so Fleetwave takes it to be
scraped, and the build succeeds on the figures of the other two. Right: the wave waits, as it does in the control, whose query has no join.
CASE=counter has no join, but a counter of errors that has no series yet. The other job's target then stands in for the one that is down."""
from harness.builds import service, try_apply
from harness.clients import add_job, figure
from harness.outside import prometheus
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, start_fleet, web

JOINED = 'max(error_ratio * on(instance) group_left(host) machine_info{host=~"$hosts"})'
COUNTER = 'sum(rate(errors_total{job="app",host=~"$hosts"}[$window])) or vector(0)'


def scenario():
    hosts = start_fleet()
    for version in 'v1', 'v2':
        web(version, version, handle='''
            if self.path == "/metrics": return self.say(200, 'requests_total{code="200"} 1\\nmachine_info 1\\n')
            if self.path != "/up" and version == "v2" and os.environ["FLEETWAVE_HOST"] == "eu-west-1": return self.say(500, "broken")
            if self.path == "/figures": return self.say(200, 'error_ratio 0\\n')''')
    apply(service()), must_fw('ship', 'v1', '-s', 'web')
    query = 'max(error_ratio{host=~"$hosts"})' if CONTROL else COUNTER if CASE else JOINED
    compare = {'name': 'errors', 'prometheus': prometheus(hosts), 'query': query, 'max': 0.1}
    add_job('/figures', '1s', with_host=query != JOINED)
    if not try_apply(service(rollout={'waves': [100], 'bake': '5s', 'deadline': '40s', 'compare': [compare]})):
        return False
    code = show('ship', 'v2', '-s', 'web', lines=4)[0]
    need(code in (0, 3), 'the rollout did not end')
    need(code == 3 or figure('count(error_ratio)') == 2, 'the host is scraped')
    return code == 0


main(scenario)
