"""A held secret reaches the first stage with a build, which is rolled back. That stage keeps the secret, but the release at the gate has the old one. Once it is approved,
the other hosts stay on the old secret, and `status` shows nothing waiting. Right: they get the newest secret, or `status` says that they lack it."""
from lib import *


def scenario():
    fleet()
    secret('old'), apply(service('PW: {secret: PW}', TWO_STAGES)), ship('b1'), must_fw('approve', 'web')
    expect('b1 PW=old')
    ship('b2'), build('b3'), secret('new', *['--hold'] * (not CONTROL)), ship('b3')
    must_fw('rollback', 'web', '--reason', 'bad build')
    expect('b2 PW=new', 'b1 PW=old', 'b1 PW=old')
    settle(5)
    while show('approve', 'web')[0] == 0:
        settle(4)
    status = show('status', 'web', lines=30)[1]
    return tell('with no release left at the gate') != ['b2 PW=new'] * 3 and 'PW' not in status


main(scenario)
