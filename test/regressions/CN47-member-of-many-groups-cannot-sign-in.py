"""Somebody in 300 groups cannot sign in: "message size ... is larger than configured max 16384". No document has that limit.
Right: they sign in, or are refused with advice about their groups."""
import json

from harness.connectors import provider, sign_in
from harness.rig import CONTROL, main, must_fw, start_fleet, write


def scenario():
    start_fleet()
    issuer, token = provider()
    write('access.yaml', json.dumps({'providers': [{'name': 'company', 'issuer': issuer, 'client_id': 'fleetwave'}], 'grants': [{'groups': ['operations'], 'role': 'admin'}]}))
    must_fw('access', 'apply', 'access.yaml')
    groups = ['operations'] + [f'/corvane/engineering/platform/team-{n:04}' for n in range(3 if CONTROL else 300)]
    print(*(answer := sign_in('session', token(email='operator@example.com', email_verified=True, groups=groups))))
    return answer[0] != 0 and 'groups' not in answer[1]


main(scenario)
