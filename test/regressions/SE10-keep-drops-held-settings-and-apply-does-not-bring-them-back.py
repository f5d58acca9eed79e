"""Settings are held, a secret rolls out, and a backup has both. After a restore `keep` drops the settings, and applying their file again does nothing.
Right: they go out with the next build. A confirmed `apply` takes effect."""
from harness.operations import backup, expect, fleet, restore, secret, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    secret('one'), apply(service('A: old, PW: {secret: PW}')), ship('b1')
    apply(service('A: new, PW: {secret: PW}'), '--hold')
    must_fw('freeze', 'web', '--reason', 'for the backup'), secret('two'), backup(), must_fw('thaw', 'web')
    expect('b1 A=old PW=two')
    if not CONTROL:
        restore(), show('keep'), must_fw('thaw', 'web')
    print(apply(service('A: new, PW: {secret: PW}'), '--hold'))
    print(ship('b2'))
    print(apply(service('A: new, PW: {secret: PW}')))
    settle()
    show('status', 'web')
    return any('A=old' in text for text in tell('after two applies and a build'))


main(scenario)
