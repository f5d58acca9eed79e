"""An operator pauses a new password in its first wave. A colleague rolls the build before it back, and that gives the paused password to every host
at once. Right: hosts that have not got it keep the old one until somebody resumes or thaws. The control rolls nothing back."""
import time

from harness.rig import CONTROL, apply, main, must_fw, need, show, until
from harness.tracks import everywhere, file, history, start
from harness.trains import land, live, order, tell

RUN = {'env': {'PW': {'secret': 'pw'}}}


def scenario() -> bool:
    start(secret='old', run=RUN)
    live(land('bad', bad=1))
    bad = history()[0]['id']
    apply(file(run=RUN, rollout={'waves': [30, 100], 'bake': '6s'}))
    must_fw('secret', 'set', 'web', 'pw', input='risky')
    need(until(lambda: 'risky' in everywhere('PW'), 30), 'the first wave did not open')
    order('pause', 'web', '--reason', 'that is the password of another database')
    time.sleep(3)
    need(everywhere('PW').count('old') == 2, 'the pause came too late')
    if not CONTROL:
        order('rollback', 'web', '--rollout', bad, '--reason', 'it corrupts orders')
    spread = until(lambda: everywhere('PW') == ['risky'] * 3, 20)
    time.sleep(0.5), tell(), show('history', 'web'), show('status', 'web')
    return bool(spread)


main(scenario)
