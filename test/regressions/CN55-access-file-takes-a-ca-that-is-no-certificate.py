"""`ca: /etc/ssl/company.pem` in an access file is applied, though it is no certificate. That ends every session.
Right: the file is refused, and sessions go on."""
import json

from harness.connectors import provider, sign_in
from harness.rig import CONTROL, main, need, show, start_fleet, write


def scenario():
    start_fleet()
    issuer, token = provider()

    def access(**more):
        write('access.yaml', json.dumps({'providers': [{'name': 'company', 'issuer': issuer, 'client_id': 'fleetwave', **more}],
                                         'grants': [{'groups': ['operations'], 'role': 'admin'}]}))
        return show('access', 'apply', 'access.yaml', lines=1)[0]
    access()
    need(sign_in('session', token(email='operator@example.com', email_verified=True, groups=['operations']))[0] == 0, 'nobody could sign in')
    code = access() if CONTROL else access(ca='/etc/ssl/company.pem')
    return code == 0 and show('status', '--identity', 'session')[0] != 0


main(scenario)
