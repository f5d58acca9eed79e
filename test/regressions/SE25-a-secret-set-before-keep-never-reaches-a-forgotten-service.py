"""The backup lacks a service. After a restore its secret is set, as `apply` demands, and the service is applied and kept. No rollout or build ever has that value.
Right: the secret that was confirmed last rolls out, as it does for a service that the backup has."""
from harness.operations import backup, fleet, restore, secret, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    backup()
    secret('old'), apply(service('PW: {secret: PW}')), ship('b1')
    if CONTROL:
        backup()
    restore()
    print(secret('new')), show('apply', 'service.yaml'), show('keep', '--thaw')
    settle()
    print(ship('b2'))
    show('status', 'web')
    return tell('after a new build') != ['b2 PW=new'] * 3


main(scenario)
