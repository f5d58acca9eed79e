"""The builder reads a git replica that is 45 s behind. That counts as a force push, and every host loses a live fix. They must keep it."""
import time

from harness.rig import CONTROL, main, until
from harness.trains import begin_with_replica, ever, land, live, read_from, tell


def scenario():
    begin_with_replica()
    live(land('security fix', fix=1))
    since = time.time()
    read_from('replica.git')
    lost = until(lambda: ever(lambda files: 'fix' not in files, since), 15 if CONTROL else 45)
    read_from('origin.git')
    live(land('next', next=1))
    tell()
    return lost


main(scenario)
