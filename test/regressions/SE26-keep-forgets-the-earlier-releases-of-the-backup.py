"""The backup has three good builds, and only a secret changed after it. After a restore and `keep`, `rollback` and `rollback --to` have no earlier build to go to.
Right: the last five releases are kept."""
from harness.operations import backup, expect, fleet, history, restore, secret, served, service, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show, until


def scenario():
    fleet()
    secret('one'), apply(service('PW: {secret: PW}')), ship('b1'), ship('b2')
    second = history()[0]['release']['build']
    ship('b3'), must_fw('freeze', 'web', '--reason', 'for the backup'), secret('two'), backup(), must_fw('thaw', 'web')
    expect('b3 PW=two')
    if CONTROL:
        backup()
    restore(), show('keep'), must_fw('thaw', 'web'), show('history', 'web')
    if show('rollback', 'web', '--reason', 'b3 is bad')[0] != 0:
        show('rollback', 'web', '--to', second[:12], '--reason', 'b3 is bad')
    until(lambda: served() == ['b2 PW=two'] * 3, 12)
    return tell('at the end') != ['b2 PW=two'] * 3


main(scenario)
