"""`source.branch` is changed to a release branch, and the service thawed. A commit that is only on the old branch goes to every host.
It must not ship. CASE=none: `source` is removed, and the old commit replaces a build that was shipped by hand."""
import time

from harness.rig import CASE, CONTROL, apply, main, show, until, write
from harness.trains import PROGRAM, begin, built, ever, freeze, land, order, push, service, tell


def scenario():
    begin()
    push('release')
    freeze()
    if not CONTROL:
        built(land('unfinished', unfinished=1))
    if CASE:
        apply(service(more={'source': None}))
        write('own/app.py', PROGRAM), write('own/f/own', '1')
        order('ship', 'own', '-s', 'web', '--despite-freeze')
    else:
        print(apply(service(branch='release')))
    time.sleep(3)
    show('thaw', 'web')
    shipped = until(lambda: ever(lambda files: 'unfinished' in files), 15)
    time.sleep(1)
    tell()
    show('status', 'web')
    return shipped


main(scenario)
