"""An operator pauses a rollout of new settings in its first wave. A colleague ships a commit, and that rollout takes the paused settings to every host,
although nobody has resumed or thawed anything. Right: the order is refused, or the settings stay behind. The control ships nothing."""
import time

from harness.rig import CONTROL, apply, main, need, show, until
from harness.tracks import everywhere, file, start
from harness.trains import built, land, order, tell


def scenario() -> bool:
    start(run={'env': {'A': 'old'}})
    apply(file(run={'env': {'A': 'risky'}}, rollout={'waves': [30, 100], 'bake': '5s'}))
    need(until(lambda: 'risky' in everywhere('A'), 30), 'the first wave did not open')
    order('pause', 'web', '--reason', 'the new value looks wrong')
    need('old' in everywhere('A'), 'the pause came too late')
    built(other := land('something else', other=1))
    if not CONTROL:
        show('ship', 'web', '--commit', other, '--detach')
    spread = until(lambda: everywhere('A') == ['risky'] * 3, 25)
    time.sleep(0.5), tell(), show('history', 'web'), show('status', 'web')
    return bool(spread)


main(scenario)
