"""An admin who has signed in makes a token. The grant is taken away, with --sign-out. The token then still gives a key file of an admin, which renews itself.
Right: it ends with the session, or `access apply` says that it lives on. The control also runs `token revoke`."""
import json, time

from harness.connectors import provider, sign_in
from harness.rig import CONTROL, main, must_fw, need, show, start_fleet, write


def scenario():
    start_fleet()
    issuer, token = provider()

    def grant(user, *flags):
        write('access.yaml', json.dumps({'providers': [{'name': 'company', 'issuer': issuer, 'client_id': 'fleetwave'}], 'grants': [{'users': [user], 'role': 'admin'}]}))
        need(show('access', 'apply', 'access.yaml', *flags)[0] == 0, 'the access file was refused')
    grant('ann@example.com')
    need(sign_in('ann', token(email='ann@example.com', email_verified=True))[0] == 0, 'Ann cannot sign in')
    made = json.loads(must_fw('token', 'create', '--role', 'admin', '--json', '--identity', 'ann').splitlines()[-1])['token']
    grant('bob@example.com', '--sign-out')
    if CONTROL:
        must_fw('token', 'revoke')
    time.sleep(6)
    need(show('limits', 'set', '--host', '0', '--identity', 'ann')[0] != 0, 'the session lives on')
    show('login', 'spare', '--token', made, '--identity', 'spare')
    return show('limits', 'set', '--host', '0', '--identity', 'spare')[0] == 0


main(scenario)
