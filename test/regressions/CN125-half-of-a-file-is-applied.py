"""The second service of a file names a secret for its comparison that does not exist. `plan` passes, and `apply` applies the first service.
CASE=name: the file is valid, but the second name has 110 of the 128 characters allowed. The control's missing secret is a variable's."""
import json

from harness.builds import service
from harness.connectors import call
from harness.rig import CASE, CONTROL, main, show, start_fleet, write

COMPARE = {'name': 'errors', 'prometheus': 'https://127.0.0.1:9', 'token': {'secret': 'missing'}, 'query': 'errors{build="$build"}', 'max': 1}


def scenario():
    start_fleet()
    second = {'name': 'api', 'run': {'command': 'sleep 99'}}
    if CONTROL:
        second['run']['env'] = {'TOKEN': {'secret': 'missing'}}
    else:
        second |= {'name': 'a' * 110} if CASE == 'name' else {'rollout': {'compare': [COMPARE]}}
    write('both.yaml', f'[{service()}, {json.dumps(second)}]')
    show('plan', 'both.yaml', lines=1), show('apply', 'both.yaml')
    return len(call('Control/ListServices', {})[1].get('services', [])) == 1


main(scenario)
