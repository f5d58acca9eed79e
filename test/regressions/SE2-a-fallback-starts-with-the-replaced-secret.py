"""A secret has been replaced everywhere. A host whose program then crashes starts its fallback with the old value.
Right: a host that goes back to older code keeps the newest secret."""
from harness.operations import ever, expect, fleet, secret, service, ship, tell
from harness.rig import CONTROL, apply, main, need, write

CRASH = '''
    def broken(): return os.path.exists("/run/flags/crash") and os.environ["FLEETWAVE_REGION"] == "us-east"
    if broken(): sys.exit(1)
'''


def scenario():
    fleet()
    secret('new' if CONTROL else 'old'), apply(service('PW: {secret: PW}')), ship('b1')
    secret('new'), ship('b2', before=CRASH, handle='if broken(): os._exit(1)')
    expect('b2 PW=new')
    write('/run/flags/crash', '')
    need(ever('b1', 60), 'the host did not fall back')
    return 'PW=old' in tell('after the fallback')[0]


main(scenario)
