"""A secret that fails only in the second stage goes out with a build, which is barred. After the thaw its own rollout fails there too, but it is not rejected:
it is sent out again every few seconds, without end. Right: a change that fails by itself is rejected, and stays out."""
import time

from harness.operations import TWO_STAGES, build, expect, fleet, history, secret, service, ship, tell
from harness.rig import CONTROL, apply, fw, main, need, show, until

PICKY = 'if os.environ["PW"] == "bad" and os.environ["FLEETWAVE_REGION"] != "us-east": sys.exit(1)'


def verdicts():
    return sum(r.get('ending', {}).get('cause') == 'CAUSE_VERDICT' for r in history())


def scenario():
    fleet()
    secret('good'), apply(service('PW: {secret: PW}', TWO_STAGES.replace(', approval: true', ''))), ship('b1', before=PICKY)
    expect('b1 PW=good')
    build('b2', before=PICKY), secret('bad')
    if not CONTROL:
        ship('b2')
    need(until(lambda: verdicts() == 1, 60), 'the second stage did not fail')
    fw('thaw', 'web')
    endless = until(lambda: verdicts() >= 5 or time.sleep(1), 60)
    show('history', 'web', lines=18), tell('at the end')
    return bool(endless)


main(scenario)
