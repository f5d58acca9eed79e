"""The branch has been renamed, with no commit since. A replica that is behind then takes a live commit off every host.
The control keeps the name."""
import os, time

from harness.rig import CONTROL, apply, git, main, until
from harness.trains import all_serve, begin_with_replica, ever, land, live, push, read_from, service, tell


def scenario():
    first = begin_with_replica()
    git('branch', 'trunk', first, at='replica.git')
    live(land('a fix', fix=1))
    if not CONTROL:
        push('trunk'), apply(service(repository=os.path.abspath('balancer.git'), branch='trunk')), time.sleep(5)
    all_serve('fix'), time.sleep(1)
    since = time.time()
    read_from('replica.git')
    went_back = until(lambda: ever(lambda files: 'fix' not in files, since), 45)
    tell()
    return bool(went_back)


main(scenario)
