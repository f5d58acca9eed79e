"""A freeze leaves auto-merge on for a proposed revert, so the forge will merge it while the service is frozen.
Right: nothing is reverted while frozen, so auto-merge is turned off until the thaw."""
import os

from harness.connectors import proposed_revert
from harness.rig import CONTROL, main, merge, show, until


def scenario():
    pull = proposed_revert()
    if CONTROL:
        os.remove('src/broken')
        merge('Mend the build')
    else:
        show('freeze', 'web', '--reason', 'change nothing, we are looking into it')
    stopped = until(lambda: pull['state'] == 'closed' or not pull['auto_merge'], 70)
    print('the pull request is', pull)
    return not stopped


main(scenario)
