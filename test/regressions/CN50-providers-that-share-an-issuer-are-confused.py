"""Of two providers with one issuer, the first whose audience a token lists is taken, whatever its azp says. A person whose token lists both cannot sign in.
Right: the provider whose client the token was issued to counts."""
import json

from harness.connectors import provider, sign_in
from harness.rig import CONTROL, main, must_fw, start_fleet, write


def scenario():
    start_fleet()
    issuer, token = provider()
    providers = [{'name': 'jobs', 'issuer': issuer, 'audience': 'fleetwave-api'}, {'name': 'company', 'issuer': issuer, 'client_id': 'fleetwave'}]
    write('access.yaml', json.dumps({'providers': providers[::-1] if CONTROL else providers, 'grants': [
        {'provider': 'company', 'groups': ['operations'], 'role': 'admin'}, {'provider': 'jobs', 'users': ['nightly'], 'role': 'view'}]}))
    must_fw('access', 'apply', 'access.yaml')
    print(*(answer := sign_in('session', token(aud=['fleetwave', 'fleetwave-api'], azp='fleetwave', groups=['operations'],
                                               email='operator@example.com', email_verified=True))))
    return answer[0] != 0


main(scenario)
