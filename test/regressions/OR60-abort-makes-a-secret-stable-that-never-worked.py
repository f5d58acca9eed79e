"""A mistyped secret goes out, with which no program gets healthy. `abort` (CASE=rollback: `rollback --secret`) makes that secret part of the stable release, and the service stays down.
Right: ending a rollout that no host could run brings the service back, as its own verdict does (the control)."""
from harness.operations import ever, fleet, secret, served, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, need, show, until

CHECK = 'if os.environ["PW"] == "typo": return self.say(500, "no database")'


def scenario():
    fleet()
    secret('good'), apply(service('PW: {secret: PW}', run_more=', replace: stop-first')), ship('b1', handle=CHECK)
    secret('typo')
    need(ever('NOTHING', 30), 'the rollout did not begin')
    if not CONTROL:
        need(show(CASE or 'abort', 'web', *['--secret', 'PW'] * bool(CASE), '--reason', 'down')[0] == 0, 'refused')
    back = until(lambda: served() == ['b1 PW=good'] * 3, 70)
    tell('at the end'), show('status', 'web', lines=25)
    return not back


main(scenario)
