"""Two secrets that belong together are in their rollout, and an operator takes one back with `rollback --secret`, without `--only`. The other then goes
to every host by itself. Right: both go back, as in the control, in which their rollout has succeeded first."""
import time

from harness.rig import CONTROL, apply, main, must_fw, need, show, until
from harness.tracks import everywhere, file, idle, start
from harness.trains import ever, order, tell

RUN = {'env': {'PW': {'secret': 'pw'}, 'A': {'secret': 'user'}}}


def scenario() -> bool:
    start(secret='old', run={'env': {'PW': {'secret': 'pw'}}})
    must_fw('secret', 'set', 'web', 'user', input='old')
    apply(file(run=RUN))
    need(until(lambda: everywhere('A') == ['old'] * 3, 30), 'the second secret did not arrive')
    idle(), apply(file(run=RUN, rollout={'waves': [30, 100], 'bake': '4s'}))
    must_fw('secret', 'set', 'web', 'user', input='new'), must_fw('secret', 'set', 'web', 'pw', input='new')
    need(until(lambda: ever(lambda files: files.get('A') == files['PW'] == 'new'), 30), 'the two did not go out together')
    if CONTROL:
        idle()
    order('rollback', 'web', '--secret', 'pw', '--reason', 'the wrong account')
    mixed = until(lambda: everywhere('A') == ['new'] * 3 and everywhere('PW') == ['old'] * 3, 25)
    time.sleep(0.5), tell(), show('history', 'web')
    return bool(mixed)


main(scenario)
