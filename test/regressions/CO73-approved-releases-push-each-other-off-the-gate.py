"""A gate has a soak and an approval. Each release is approved as it arrives, and four arrive within one soak. None ever passes.
The control approves only the first."""
import time

from harness.rig import CONTROL, main, show
from harness.trains import begin_with_gate, ever, land, order, reaches


def scenario():
    begin_with_gate({'soak': '25s', 'approval': True})
    began, commits = time.time(), []
    while time.time() < began + 80 and not ever(lambda files: 'n0' in files, hosts=[2]):
        commits.append(reaches(land(f'change {len(commits)}', **{f'n{len(commits)}': 1}), 'at_gate'))
        if not CONTROL or len(commits) == 1:
            order('approve', 'web', '--commit', commits[-1])
        time.sleep(2)
    show('status', 'web', lines=25), show('where', commits[0])
    return not ever(lambda files: 'n0' in files, hosts=[2])


main(scenario)
