"""An unmerged branch is tried after the backup. After a restore and `keep`, `ship --build` takes the tryout's build to every host. With CASE=keep the backup has
the tryout, and `keep --build` does so, without waves. Right: both are refused, as `ship --build` is otherwise. The control has the tryout in the backup, and ships."""
import time

from harness.operations import backup, ever, expect, fleet, restore
from harness.operator import following, push, status
from harness.rig import CASE, CONTROL, apply, fw, git, main, must_fw, need, repository, show, web


def scenario():
    fleet()
    origin = repository()
    push('c1'), apply(following(origin)), expect('c1'), backup()
    git('checkout', '-q', '-b', 'idea'), web('src/app', 'unmerged'), git('commit', '-qam', 'idea'), git('push', '-q', 'origin', 'idea')
    must_fw('try', 'web', 'idea', '--count', '1', '--for', '2s'), expect('c1')
    build = status('web')['tryouts'][0]['build']
    need(fw('ship', 'web', '--build', build)[0] == 4, 'it was not refused before the restore')
    if CONTROL or CASE == 'keep':
        backup()
    restore(), time.sleep(5)
    if CASE == 'keep' and not CONTROL:
        show('keep', 'web', '--build', build)
    else:
        must_fw('keep', '--thaw'), time.sleep(5), show('ship', 'web', '--build', build)
    return ever('unmerged', 10)


main(scenario)
