"""An operator pauses a rollout in its first wave, and nobody resumes it. Seconds after its deadline the same build goes to every host.
In the control the deadline is far away."""
import time

from harness.rig import CONTROL, main, need, show, until
from harness.trains import all_serve, begin, ever, land, order, tell


def scenario():
    begin(rollout={'waves': [30, 100], 'bake': '3s', 'deadline': '10m' if CONTROL else '30s'})
    bad = land('suspicious', harm=1)
    need(until(lambda: ever(lambda files: 'harm' in files), 30), 'no first wave')
    order('pause', 'web', '--reason', 'it looks wrong')
    shown = all_serve('harm', 60)
    time.sleep(5)
    show('history', 'web'), show('audit'), tell(bad)
    return shown


main(scenario)
