"""Another admin reorders run.overrides, which changes what a host gets. An older copy of the file takes that back, and `apply` names no setting.
Right: it is refused without --take-back."""
from harness.builds import WEB, service, ship, try_apply
from harness.connectors import operator
from harness.rig import CONTROL, apply, get, main, must_fw, need, start_fleet, until

EUROPE = {'hosts': {'region': 'eu-west'}, 'env': {'CURRENCY': 'EUR'}}
LONDON = {'hosts': {'name': 'eu-west-1'}, 'env': {'CURRENCY': 'GBP'}}


def scenario():
    hosts = start_fleet()
    file = lambda *overrides: service(run={**WEB, 'overrides': overrides})
    currency = lambda: get(hosts[1], '/currency')[1]
    old = file(EUROPE) if CONTROL else file(LONDON, EUROPE)
    apply(old)
    ship('1', handle='if self.path == "/currency": return self.say(200, os.environ.get("CURRENCY", "USD"))')
    apply(file(EUROPE, LONDON), '--identity', operator('other-admin', must_fw('token', 'create', '--role', 'admin')))
    need(until(lambda: currency() == 'GBP', 40), 'the change did not roll out')
    if not try_apply(old):
        return False
    until(lambda: currency() == 'EUR', 40)
    print('eu-west-1 now has', currency())
    return currency() == 'EUR'


main(scenario)
