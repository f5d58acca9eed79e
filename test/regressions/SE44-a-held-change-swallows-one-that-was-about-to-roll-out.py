"""A secret and a setting are confirmed to "roll out by itself", and wait behind a rollout. Held changes for the next build then replace them, and hosts keep the old values.
Right: what was confirmed rolls out, or the second order is refused."""
from harness.operations import fleet, secret, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show, write


def scenario():
    fleet()
    secret('old'), apply(service('A: old, PW: {secret: PW}')), ship('b1')
    apply(service('A: old, PW: {secret: PW}', bake='4s')), ship('b2', '--detach'), must_fw('pause', 'web', '--reason', 'a long rollout')
    print(secret('urgent')), print(apply(service('A: urgent, PW: {secret: PW}')))
    if not CONTROL:
        write('service.yaml', service('A: urgent, B: later, PW: {secret: PW}')), show('apply', 'service.yaml', '--hold')
    must_fw('resume', 'web'), settle(1), settle()
    return any('old' in text for text in tell('at the end'))


main(scenario)
