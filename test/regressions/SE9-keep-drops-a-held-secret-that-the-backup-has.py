"""A secret is set with --hold, and is in the backup. Other settings roll out meanwhile. After a restore and `keep`, the next build gets the old value.
Right: the held secret goes out with the next build, as it does without a restore."""
from harness.operations import backup, expect, fleet, restore, secret, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    secret('old'), apply(service('A: 1, PW: {secret: PW}')), ship('b1')
    secret('new', '--hold')
    backup()
    apply(service('A: 2, PW: {secret: PW}'))
    expect('b1 A=2 PW=old')
    if not CONTROL:
        restore(), show('keep', '--thaw')
        print(apply(service('A: 2, PW: {secret: PW}')))
    print(ship('b2'))
    settle(5)
    show('secret', 'list'), show('status', 'web')
    return any('PW=old' in text for text in tell('after the next build'))


main(scenario)
