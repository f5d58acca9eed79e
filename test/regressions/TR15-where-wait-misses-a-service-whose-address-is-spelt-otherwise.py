"""Two services follow one repository, and one writes its address with a slash at the end. `where --wait` exits 0 before that one has the commit.
It must wait for both."""
import os

from harness.rig import CONTROL, apply, main, need, show, until
from harness.trains import begin, commit, push, served, service, where


def scenario():
    first = begin()
    apply(service('api', 8081, repository=os.path.abspath('origin.git') + ('' if CONTROL else '/'), poll='40s'))
    need(until(lambda: where(first, '-s', 'api').get('stage') == 'live', 30), 'the second service did not start')
    commit('fix', fix=1)
    code, _ = show('where', push(), '--wait', '90s')
    print('api serves', served(port=8081))
    return code == 0 and 'fix' not in served(port=8081)


main(scenario)
