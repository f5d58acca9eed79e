"""A token's secret follows from the order's --key alone. Once the fleet has forgotten that key, using it again revives a revoked `view` token, now for an admin.
Right: every new order makes a new token, and the revoked one stays useless. A restore makes the fleet forget here; with CASE=orders, 10,000 other orders do."""
import os
from concurrent.futures import ThreadPoolExecutor

from harness.orders import answer, connect, lose_controllers_and_restore, service
from harness.rig import CASE, CONTROL, apply, fw, main, must_fw, start_fleet


def other_orders(thread):
    call = connect()
    for n in range(320):
        call('Thaw', {'key': f'job-{thread}-{n}', 'service': 'web', 'freeze': 'none'})


def scenario():
    start_fleet()
    apply(service())
    must_fw('backup', 'fleet.backup')
    old = answer('token', 'create', '--role', 'view', '--key', 'new-token')['token']
    must_fw('token', 'revoke')
    if CASE != 'orders':
        lose_controllers_and_restore('fleet.backup')
    else:
        with ThreadPoolExecutor(32) as pool:  # The fleet remembers 10,000 keys.
            list(pool.map(other_orders, range(32)))
    code, new = fw('token', 'create', '--role', 'admin', '--key', 'another-key' if CONTROL else 'new-token')
    print(f'the second order exited with {code}, and printed the revoked token:', old in new)
    code, text = fw('login', 'viewer', '--token', old, '--identity', os.path.abspath('viewer'))
    print(f'a login with the revoked token exits with {code}:', text)
    return code == 0


main(scenario)
