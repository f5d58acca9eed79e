"""A script reads a service through the API and applies it again, but its look-up of the hosts has given null, as jq does for a missing key.
The service, which was on one host, starts on all, with its secret. Right: it is refused, as `hosts:` with nothing under it is in a file.
The control sends the hosts."""
from harness.builds import WEB, service, serving, ship
from harness.connectors import call
from harness.rig import CONTROL, apply, main, must_fw, need, start_fleet, until


def scenario():
    hosts = start_fleet()
    name = call('Control/ListHosts', {})[1]['hosts'][0]['node']['name']
    must_fw('secret', 'set', 'web', 'password', input='hunter2')
    apply(service(hosts={'name': name}, run=WEB | {'env': {'PASSWORD': {'secret': 'password'}}}))
    ship('1', before='version = os.environ["PASSWORD"]')
    need(serving(hosts).count('hunter2') == 1, 'the service is not on one host')
    spec = call('Control/GetService', {'service': 'web'})[1]['service']
    print(call('Control/ApplyService', {'key': 'apply-1', 'service': spec if CONTROL else spec | {'hosts': None}}))
    spread = until(lambda: serving(hosts).count('hunter2') > 1, 15)
    print('hosts serve', serving(hosts))
    return spread


main(scenario)
