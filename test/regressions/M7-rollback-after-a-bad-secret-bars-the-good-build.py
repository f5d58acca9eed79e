"""A bad secret has just rolled out. A plain `rollback` withdraws and bars the good build, and leaves the secret.
Right: it takes the secret back, or is refused and names `--secret`."""
import time

from harness.operations import expect, fleet, secret, service, ship, tell
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    secret('good'), apply(service('PW: {secret: PW}')), ship('b1'), ship('b2'), secret('bad')
    expect('b2 PW=bad')
    show('rollback', 'web', '--reason', 'the last change is bad', *['--secret', 'PW'] * CONTROL)
    time.sleep(6)
    return 'b1 PW=bad' in tell('at the end')


main(scenario)
