"""A job sets a secret anew every 8 s, and the last stage has a soak of 20 s. No build and no version of the secret ever reaches that stage.
Right: b2 arrives after its soak, as in the control, where the secret is set once."""
import time

from harness.operations import expect, fleet, secret, service, ship, tell
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    stages = 'stages: [{name: first, hosts: {region: us-east}}, {name: rest, soak: %s}]'
    secret('0'), apply(service('PW: {secret: PW}', stages % '1s')), ship('b1'), expect('b1 PW=0')
    apply(service('PW: {secret: PW}', stages % '20s'))
    secret('1'), ship('b2')
    for value in range(2, 11):
        if not CONTROL:
            secret(str(value))
        time.sleep(8)
        if tell(f'after value {value}')[2].startswith('b2'):
            return False
    show('status', 'web', lines=30)
    return True


main(scenario)
