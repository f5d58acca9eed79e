"""One file has a frontend with a new variable, a data service, and a reader that is missing from that one's `readers`. `plan` finds nothing
wrong. `apply` refuses the reader only after it has applied the others, and the variable rolls out. Right: nothing of an invalid file is applied.
CASE=by has a `by` that is not the label of for_each. In the control the file's fault is an unknown key."""
import json

from harness.builds import QUICK, WEB, service, ship
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, start_fleet, write


def scenario():
    start_fleet(), apply(service()), ship('1')
    data = {'name': 'index', 'readers': 'leaf', 'for_each': {'shard': '0..1'}} if CASE == 'by' else {'name': 'index', 'readers': 'laef'}
    reads = {'index': {'by': 'zone'}} if CASE == 'by' else ['index']
    write('stack.yaml', json.dumps([{'name': 'web', 'run': WEB | {'env': {'USE_LEAF': 'yes'}}, 'rollout': QUICK}, data,
                                    {'name': 'leaf', 'run': {'command': 'sleep 600', 'raeds' if CONTROL else 'reads': reads}}]))
    show('plan', 'stack.yaml', lines=30)
    need(show('apply', 'stack.yaml')[0] != 0, 'the file was accepted')
    return 'USE_LEAF' in must_fw('config', 'web')


main(scenario)
