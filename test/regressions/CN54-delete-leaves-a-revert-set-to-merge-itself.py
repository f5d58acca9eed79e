"""After `delete`, the service's proposed revert stays open with auto-merge on, and nobody closes it when the fix is merged.
Right: it is closed, or `delete` names it."""
import os

from harness.connectors import proposed_revert
from harness.rig import CONTROL, main, merge, show, until


def scenario():
    pull = proposed_revert()
    if not CONTROL and pull['html_url'] in show('delete', 'web', '--reason', 'no longer needed')[1]:
        return False
    os.remove('src/broken')
    merge('Mend the build')
    stopped = until(lambda: pull['state'] == 'closed' or not pull['auto_merge'], 70)
    print('the pull request is', pull)
    return not stopped


main(scenario)
