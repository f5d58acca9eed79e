"""If an ID token's list of groups has a number, the whole list is taken for one name, and its holder silently loses the roles of all groups. A lone number works.
Right: each entry counts as it is written."""
import json

from harness.connectors import provider, sign_in
from harness.rig import CONTROL, main, must_fw, start_fleet, write


def scenario():
    start_fleet()
    issuer, token = provider()
    write('access.yaml', json.dumps({'providers': [{'name': 'company', 'issuer': issuer, 'client_id': 'fleetwave'}],
                                     'grants': [{'groups': ['4711'], 'role': 'deploy'}, {'users': ['operator@example.com'], 'role': 'view'}]}))
    must_fw('access', 'apply', 'access.yaml')
    print(*(answer := sign_in('session', token(email='operator@example.com', email_verified=True, groups=4711 if CONTROL else [4711, 100]))))
    return 'role view' in answer[1]


main(scenario)
