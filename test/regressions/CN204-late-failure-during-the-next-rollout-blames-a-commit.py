"""CI builds. The job of one commit hangs, and the next commit's build is in its bake, with that commit in it, when the job times out and runs
`publish --failed`. The rollout succeeds, but the commit is named as a culprit. The control publishes no failure."""
import time

from harness.builds import service, serving
from harness.connectors import Receiver
from harness.rig import CONTROL, apply, main, merge, must_fw, need, repository, show, start_fleet, until, web


def scenario():
    hosts, origin, hooks = start_fleet(), repository(), Receiver()
    web('src', '1')
    first = merge('Begin')
    apply(service(source={'repository': origin}, notify=[hooks.url], rollout={'waves': [100], 'bake': '8s'}))
    web('out', '1')
    must_fw('publish', 'out', '-s', 'web', '--commit', first, '--wait')
    web('src', '2')
    slow = merge('Its job hangs')
    web('src', '3')
    web('out', '3')
    must_fw('publish', 'out', '-s', 'web', '--commit', merge('The next'))
    need(until(lambda: serving(hosts) == ['3'] * 3, 30), 'it did not set out')
    if not CONTROL:
        show('publish', '-s', 'web', '--commit', slow, '--failed', 'the job timed out')
    show('where', slow, '--wait', '30s')
    time.sleep(12)
    show('where', slow)
    listed = show('commits', 'web')[1]
    show('status', 'web')
    print('blamed:', [hook['culprit']['subject'] for _, hook in hooks.of('commit.blamed')])
    return 'culprit' in listed or bool(hooks.of('commit.blamed'))


main(scenario)
