"""A new secret reaches the first stage just before a build, which is rolled back. That stage keeps the secret, but the release at the gate has the old one. Once it is approved,
the other hosts stay on the old secret, and `status` shows nothing waiting. Right: they get the newest secret, or `status` says that they lack it."""
from harness.operations import TWO_STAGES, build, expect, fleet, secret, served, service, settle, ship, tell
from harness.rig import apply, main, must_fw, need, show, until


def scenario():
    fleet()
    secret('old'), apply(service('PW: {secret: PW}', TWO_STAGES)), ship('b1'), must_fw('approve', 'web')
    expect('b1 PW=old')
    ship('b2'), build('b3'), secret('new'), ship('b3')
    must_fw('rollback', 'web', '--reason', 'bad build')
    need(until(lambda: served()[0] == 'b2 PW=new', 60), 'the first stage did not go back')
    settle(5)
    while show('approve', 'web')[0] == 0:
        settle(4)
    status = show('status', 'web', lines=30)[1]
    return tell('with no release left at the gate') != ['b2 PW=new'] * 3 and 'PW' not in status


main(scenario)
