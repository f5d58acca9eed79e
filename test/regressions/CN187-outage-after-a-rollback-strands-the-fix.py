"""After a rollback the fix and another commit are pushed, while something that builds need is down for 20 s. It is mended, and the service thawed.
The fix is "on trial", but no round begins, and neither commit is ever built again. The control has a freeze in place of the rollback.
CASE is how many seconds to wait."""
import os, time

from harness.builds import COPY, built_service, serving, stage
from harness.rig import CASE, CONTROL, apply, await_live, git, main, merge, must_fw, show, until, web, write


def scenario():
    hosts, file = built_service('test ! -e /run/mirror-is-down; ' + COPY)
    web('src', '1')
    first = merge('Begin')
    apply(file)
    await_live(first)
    web('src', '2')
    await_live(merge('A fault that no check sees'))
    must_fw('freeze' if CONTROL else 'rollback', 'web', '--reason', 'customers suffer')
    write('/run/mirror-is-down', '')
    web('src', '3')
    git('commit', '-qam', 'The fix')
    write('src/notes', 'more')
    more = merge('Another commit')
    time.sleep(20)
    os.remove('/run/mirror-is-down')
    must_fw('thaw', 'web')
    until(lambda: stage(more) == 'live' or time.sleep(1), int(CASE or 120))
    show('where', more)
    show('status', 'web', lines=20), show('commits', 'web')
    print('hosts serve', serving(hosts))
    return serving(hosts) == ['1'] * 3


main(scenario)
