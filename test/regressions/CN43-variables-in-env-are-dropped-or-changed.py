"""`env: {PORT: 3000}` or FLEETWAVE_REGION is accepted and shown, but the program gets another value. CASE=value: "$PORT" inside any value, such as a password, is replaced, with no way to quote it.
Right: the program gets what the file says, or `apply` refuses it."""
from harness.builds import WEB, service, ship, try_apply
from harness.rig import CASE, CONTROL, get, main, start_fleet

ENV = {'HTTP_PORT': '3000', 'SALT': 'x7$PART!k'} if CONTROL else {'SALT': 'x7$PORT!k'} if CASE else {'PORT': '3000', 'FLEETWAVE_REGION': 'europe'}


def scenario():
    hosts = start_fleet()
    if not try_apply(service(run={**WEB, 'env': ENV})):
        return False
    ship('1', handle='if self.path[1:] in os.environ: return self.say(200, os.environ[self.path[1:]])')
    print('the file has', ENV, 'and the program', got := {name: get(hosts[0], '/' + name)[1] for name in ENV})
    return got != ENV


main(scenario)
