"""Every host is healthy with a new build and a new secret, which was held for it. The build then crashes. The verdict puts all hosts back on the old secret, and they stay there.
Right: secrets do not go back with code. In the control an operator rolls the build back instead."""
from lib import *

CRASH = 'if os.path.exists("/run/flags/crash"): os._exit(1)'


def scenario():
    fleet()
    secret('old'), apply(service('PW: {secret: PW}')), ship('b1')
    apply(service('PW: {secret: PW}', bake='5m')), secret('new', '--hold'), ship('b2', '--detach', before=CRASH, handle=CRASH)
    expect('b2 PW=new', ended=False)
    time.sleep(3), apply(service('PW: {secret: PW}'))  # Any later rollout has no bake.
    must_fw('rollback', 'web') if CONTROL else write('/run/flags/crash', '')
    need(ever('b1', 60), 'no host went back')
    settle(20), show('status', 'web')
    return any('PW=old' in text for text in tell('at the end'))


main(scenario)
