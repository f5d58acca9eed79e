"""Every host is healthy with a new build and a secret that was set just before it. The build then crashes. The verdict puts all hosts back on the old secret, and they stay there.
Right: secrets do not go back with code. In the control an operator rolls the build back instead."""
import time

from harness.operations import ever, expect, fleet, secret, service, ship
from harness.rig import CONTROL, apply, main, must_fw, need, write

CRASH = 'if os.path.exists("/run/flags/crash"): os._exit(1)'


def scenario():
    fleet()
    secret('old'), apply(service('PW: {secret: PW}')), ship('b1')
    apply(service('PW: {secret: PW}', bake='20s')), secret('new'), ship('b2', '--detach', before=CRASH, handle=CRASH)
    expect('b2 PW=new', ended=False)
    time.sleep(3), apply(service('PW: {secret: PW}'))  # Any later rollout has no bake.
    must_fw('rollback', 'web') if CONTROL else write('/run/flags/crash', '')
    need(ever('b1', 60), 'no host went back')
    return ever('PW=old', 15)


main(scenario)
