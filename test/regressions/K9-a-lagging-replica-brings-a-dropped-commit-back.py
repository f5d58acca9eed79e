"""A force push has taken a commit off the branch and off the hosts. A replica that still has it answers for 3 s, and it ships again. It must not."""
import time

from harness.rig import CONTROL, git, main, need, until
from harness.trains import begin_with_replica, ever, land, live, push, read_from, served, stage, tell


def scenario():
    first = begin_with_replica()
    leak = live(land('leaks a password', leak=1))
    if not CONTROL:
        git('fetch', '-q', at='replica.git')
    git('reset', '-q', '--hard', first)
    push()
    if not until(lambda: stage(leak) == 'dropped', 90):
        return False  # A branch that only goes back is not believed at all.
    need(until(lambda: all(served(host) == {'base': '1'} for host in range(3)), 60), 'the hosts did not go back')
    time.sleep(2)
    since = time.time()
    read_from('replica.git')
    time.sleep(3)
    read_from('origin.git')
    back = until(lambda: ever(lambda files: 'leak' in files, since), 15)
    tell(leak)
    return back


main(scenario)
