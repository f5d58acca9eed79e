"""The very same `token create --key K`, repeated after `keys rotate`, is refused as "a different order", although its token is still in force.
Right: it gets the first answer, the same token."""
import os, time

from harness.orders import answer
from harness.rig import CONTROL, fw, main, must_fw, start_fleet


def scenario():
    start_fleet()
    order = 'token', 'create', '--role', 'view', '--key', 'job'
    token = answer(*order)['token']
    if not CONTROL:
        must_fw('keys', 'rotate')
        time.sleep(6)
    code, text = fw(*order)
    print(f'the repeat exits with {code}:', text.replace(token, 'the same token'))
    must_fw('login', 'viewer', '--token', token, '--identity', os.path.abspath('viewer'))
    return code != 0


main(scenario)
