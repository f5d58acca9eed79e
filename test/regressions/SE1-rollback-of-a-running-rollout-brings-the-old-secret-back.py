"""A new secret and a build are ordered together, and the build is rolled back while it bakes. Right: hosts keep the new value.
CASE=early has a frozen service, and only a first wave with the build. With CASE=secret the secret itself is in its first wave when an earlier
build is rolled back. Right: that wave keeps it, or the rollback is refused. The control rolls nothing back."""
from harness.operations import build, fleet, history, secret, served, service, ship
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, until


def file(bake):
    return service('PW: {secret: PW}', bake=bake).replace('[100]', '[30, 100]' if CASE else '[100]')


def scenario():
    fleet(), secret('old'), apply(file('0s')), ship('b1'), build('b2')
    if CASE == 'secret':
        ship('b2')
    apply(file('8s'))
    if CASE == 'early':
        must_fw('freeze', 'web', '--reason', 'hotfix')
    secret('new')
    if CASE != 'secret':
        ship('b2', '--detach', '--despite-freeze')
    need(until(lambda: 'b2 PW=new' in served(), 90), 'no host has the build and the secret')
    wave = served().index('b2 PW=new')
    if not CONTROL:
        to = ['--to', history()[-1]['id']] * (CASE == 'secret')
        need(show('rollback', 'web', *to, '--reason', 'bad build')[0] == 0 or CASE == 'secret', 'refused')
    return bool(until(lambda: 'PW=old' in served()[wave], 12))


main(scenario)
