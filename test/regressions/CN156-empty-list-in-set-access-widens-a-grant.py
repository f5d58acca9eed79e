"""A script sends SetAccess as JSON, with a team's list of services, which is empty. The team may then deploy every service.
Right: it is refused, as in an access file and in CreateToken. The control names another service.
With CASE=users the list of admins is empty, beside a claim that all of the company have, and so everybody is an admin."""
from harness.builds import service
from harness.connectors import call, provider, sign_in
from harness.rig import CASE, CONTROL, apply, main, show, start_fleet, web


def scenario():
    start_fleet()
    apply(service())
    issuer, token = provider()
    grant = {'groups': ['interns'], 'services': ['sandbox'] if CONTROL else [], 'role': 'ROLE_DEPLOY'}
    if CASE == 'users':
        grant = {'users': ['boss@example.com'] if CONTROL else [], 'claims': {'hd': 'example.com'}, 'role': 'ROLE_ADMIN'}
    print(call('Control/SetAccess', {'key': 'access-1', 'access': {
        'providers': [{'name': 'company', 'issuer': issuer, 'clientId': 'fleetwave'}], 'grants': [grant]}}))
    print(sign_in('intern', token(email='intern@example.com', email_verified=True, groups=['interns'], hd='example.com')))
    web('out', 'by the intern')
    return show('ship', 'out', '-s', 'web', '--identity', 'intern')[0] == 0


main(scenario)
