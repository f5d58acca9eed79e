"""A build is rolling out with a new secret, and every host has both. `rollback` puts the hosts back on the old secret, and they stay there.
Right: a rollback keeps the newest value, unless it is `rollback --secret`. CASE=frozen has a hotfix of a frozen service, and no --hold.
CASE=early has only a first wave with both."""
from lib import *


def early_wave():
    secret('old'), apply(service('PW: {secret: PW}')), ship('b1')
    apply(service('PW: {secret: PW}', bake='5m').replace('[100]', '[30, 100]'))
    must_fw('freeze', 'web', '--reason', 'hotfix'), secret('new'), ship('b2', '--detach', '--despite-freeze')
    need(until(lambda: 'b2 PW=new' in served(), 60), 'no host has the new build')
    wave = served().index('b2 PW=new')
    time.sleep(3)
    show('rollback', 'web', '--reason', 'bad build')
    time.sleep(8)
    show('status', 'web')
    return tell('8 s after the rollback')[wave] != 'b1 PW=new'


def scenario():
    fleet()
    if CASE == 'early':
        return early_wave()
    secret('old'), apply(service('PW: {secret: PW}')), ship('b1')
    apply(service('PW: {secret: PW}', bake='0s' if CONTROL else '5m'))  # In the control the rollout has ended before the rollback.
    if CASE == 'frozen':
        must_fw('freeze', 'web', '--reason', 'hotfix'), secret('new'), ship('b2', '--detach', '--despite-freeze')
    else:
        secret('new', '--hold'), ship('b2', '--detach')
    expect('b2 PW=new', ended=CONTROL)
    if show('rollback', 'web', '--reason', 'bad build')[0] == 4:
        return False
    time.sleep(12)
    show('status', 'web')
    return any('PW=old' in text for text in tell('12 s after the rollback'))


main(scenario)
