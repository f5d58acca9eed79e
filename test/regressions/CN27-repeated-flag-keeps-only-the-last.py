"""A flag that is given twice keeps only its last value. `where --wait -s api -s web` exits 0 although the commit has failed in api.
Right: both count, as they do for `token create --service`, or the command line is refused."""
import json

from harness.builds import WEB, built_service
from harness.rig import CONTROL, apply, fw, main, merge, need, show, until, web


def scenario():
    hosts, file = built_service('test $FLEETWAVE_SERVICE = web; mkdir out; cp app.py version out/')
    web('src')
    first = merge('Begin')
    apply(file)
    apply(json.dumps({**json.loads(file), 'name': 'api', 'run': {**WEB, 'listen': ':8081'}}))
    need(until(lambda: [fw('where', first, '--wait', '30s', '-s', name)[0] for name in ('web', 'api')] == [0, 3], 60), 'the builds did not end so')
    return show('where', first, '--wait', '30s', *([] if CONTROL else ['-s', 'api', '-s', 'web']))[0] == 0


main(scenario)
