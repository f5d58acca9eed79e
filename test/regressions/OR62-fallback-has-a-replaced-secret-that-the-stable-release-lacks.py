"""The stable release no longer uses a secret, which is then replaced. A host whose program crashes starts its fallback with the old value, though a rollback gives the new one.
Right: a fallback has the present secrets. In the control the stable release still uses the secret."""
from harness.operations import ever, fleet, secret, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, write

CRASH = '''
    def broken(): return os.path.exists("/run/flags/crash") and os.environ["FLEETWAVE_REGION"] == "us-east"
    if broken(): sys.exit(1)
'''


def scenario():
    fleet()
    secret('old'), apply(service('PW: {secret: PW}')), ship('b1')
    apply(service('PW: {secret: PW}' if CONTROL else 'A: a'), '--hold'), ship('b2', before=CRASH, handle='if broken(): os._exit(1)')
    secret('new'), settle()
    write('/run/flags/crash', '')
    ever('b1', 45)
    return 'PW=old' in tell('after the crashes')[0]


main(scenario)
