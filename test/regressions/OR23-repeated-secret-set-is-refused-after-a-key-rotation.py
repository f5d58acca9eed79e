"""The very same `secret set --key K`, repeated after `keys rotate`, is refused as "a different order", with the advice to give it a new key.
Right: it gets the first answer, version 1."""
import time

from harness.orders import set_secret
from harness.rig import CONTROL, fw, main, must_fw, start_fleet


def scenario():
    start_fleet()
    set_secret('one', '--key', 'job')
    if not CONTROL:
        must_fw('keys', 'rotate')
        time.sleep(6)
    code, text = fw('secret', 'set', 'web', 'db', '--key', 'job', input='one')
    print(f'the repeat exits with {code}:', text)
    return code != 0 or 'version 1' not in text


main(scenario)
