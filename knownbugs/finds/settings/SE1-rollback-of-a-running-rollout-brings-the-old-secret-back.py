"""A build is rolling out with a new secret, and every host has both. `rollback` puts the hosts back on the old secret, and they stay there.
Right: a rollback keeps the newest value, unless it is `rollback --secret`. CASE=frozen has a hotfix of a frozen service, and no --hold."""
from lib import *


def scenario():
    fleet()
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
