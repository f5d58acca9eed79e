"""A secret is taken back with `rollback --secret` after the backup. After a restore and `keep`, the rollback of any later build sends that value out again.
Right: it stays out until somebody sets it again."""
from harness.operations import backup, expect, fleet, history, restore, secret, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    secret('good'), apply(service('PW: {secret: PW}')), ship('b1')
    secret('bad')
    expect('b1 PW=bad')
    backup()
    must_fw('rollback', 'web', '--secret', 'PW', '--reason', 'wrong value')
    expect('b1 PW=good')
    if not CONTROL:
        restore(), show('keep', '--thaw')
    ship('b2')
    tell('after the next build')
    show('rollback', 'web', '--rollout', history()[0]['id'], '--reason', 'bad build')
    settle(10)
    show('history', 'web')
    return any('PW=bad' in text for text in tell('after its rollback'))


main(scenario)
