"""The services web and canary.web both run, and one host has the label canary=yes. `fleetwave dns` reads canary.web.fleetwave as the service
web with the key `canary` and no value. It answers with no error and no host, and logs nothing, so the balancer is empty.
Right: it lists the hosts of canary.web. In the control no host has that label. CASE=region calls the service region.web, which needs no label."""
from harness.builds import WEB, service
from harness.clients import look_up, start_dns
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, start_fleet, until, web


def scenario():
    hosts, name = start_fleet(), 'region.web' if CASE and not CONTROL else 'canary.web'
    web('v1')
    for one, listen in ('web', ':8080'), (name, ':8081'):
        apply(service(name=one, run=WEB | {'listen': listen})), must_fw('ship', 'v1', '-s', one)
    if not CONTROL and not CASE:
        must_fw('hosts', 'label', 'eu-west-1', '--set', 'canary=yes')
    start_dns()
    need(until(lambda: look_up('web.fleetwave') == (0, hosts), 15), 'web is not listed')
    until(lambda: look_up(f'{name}.fleetwave')[1], 8)
    show('endpoints', name)
    print(name, 'gives', answer := look_up(f'{name}.fleetwave'), 'and the log has:', open('dns.log').read())
    return answer != (0, hosts)


main(scenario)
