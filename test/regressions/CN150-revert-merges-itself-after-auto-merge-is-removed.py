"""A revert is proposed, with auto-merge on. An admin takes `auto_merge` out of the file, so that a person merges, and then freezes the service.
Right: the pull request is no longer set to merge itself. The control only freezes. CASE=forge takes out `forge` and `on_culprit`."""
import json

from harness.builds import try_apply
from harness.connectors import proposed_revert
from harness.rig import CASE, CONTROL, main, need, show, until


def scenario():
    pull = proposed_revert()
    file = json.load(open('service.yaml'))
    if CASE == 'forge':
        del file['source']['forge'], file['source']['on_culprit']
    else:
        del file['source']['forge']['auto_merge']
    if not CONTROL and not try_apply(json.dumps(file)):
        return False
    need(show('freeze', 'web', '--reason', 'change nothing')[0] == 0, 'the freeze was refused')
    stopped = until(lambda: not pull['auto_merge'] or pull['state'] != 'open', 70)
    print('the pull request:', pull)
    return not stopped


main(scenario)
