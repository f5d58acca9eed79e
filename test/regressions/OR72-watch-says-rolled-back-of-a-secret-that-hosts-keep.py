"""A secret goes out, and the next build is rolled back in its last wave, so all hosts keep the secret. `watch --revision` of the secret says that it was rolled back.
Right: it exits with 0, since the secret is live. In the control the rollout succeeds, and is left alone."""
from harness.operations import expect, fleet, secret, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    secret('old'), apply(service('PW: {secret: PW}')), ship('b1')
    secret('new'), expect('b1 PW=new')
    apply(service('PW: {secret: PW}', bake='0s' if CONTROL else '5m')), ship('b2', '--detach')
    expect('b2 PW=new', ended=CONTROL)
    if not CONTROL:
        must_fw('rollback', 'web')
    settle()
    live = all('PW=new' in text for text in tell('at the end'))
    return live != (show('watch', 'web', '--revision', '2', '--timeout', '20s')[0] == 0)


main(scenario)
