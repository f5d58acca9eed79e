"""An operator holds a commit that has been named the culprit. `where --wait` then runs out with exit code 5. Right: 3, as the commit has failed.
The control holds nothing."""
import json, time

from harness.operations import build, fleet, service
from harness.rig import CONTROL, apply, await_live, fw, main, merge, must_fw, need, repository, show, until, write


def scenario():
    fleet()
    origin = repository()
    build('src')
    good = merge('Begin')
    apply(service(more='source: ' + json.dumps({'repository': origin, 'build': 'mkdir out; cp app.py version out/', 'output': 'out'})))
    await_live(good), write('src/app.py', 'raise SystemExit(1)')
    bad = merge('Crash')
    need(until(lambda: 'is the culprit' in fw('where', bad)[1] or time.sleep(1), 60), 'no culprit: ' + fw('where', bad)[1])
    if not CONTROL:
        must_fw('hold', bad, '--reason', 'it is bad')
    return show('where', bad, '--wait', '10s')[0] != 3


main(scenario)
