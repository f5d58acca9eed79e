"""CI builds. The job of one commit hangs, and the next commit's build takes it to every host. Then that job times out, and runs `publish --failed`.
The live commit is named as a culprit, and `commit.blamed` is sent. Right: it stays shipped. The control publishes no failure."""
import time

from harness.builds import service, serving, stage
from harness.connectors import Receiver
from harness.rig import CONTROL, apply, main, merge, must_fw, need, repository, show, start_fleet, web


def scenario():
    hosts, origin, hooks = start_fleet(), repository(), Receiver()
    web('src', '1')
    first = merge('Begin')
    apply(service(source={'repository': origin}, notify=[hooks.url]))
    web('out', '1')
    must_fw('publish', 'out', '-s', 'web', '--commit', first, '--wait')
    web('src', '2')
    slow = merge('Its job hangs')
    web('src', '3')
    web('out', '3')
    must_fw('publish', 'out', '-s', 'web', '--commit', merge('The next'), '--wait')
    need(stage(slow) == 'live' and serving(hosts) == ['3'] * 3, 'it did not go live')
    if not CONTROL:
        show('publish', '-s', 'web', '--commit', slow, '--failed', 'the job timed out')
    time.sleep(3)
    listed = show('commits', 'web')[1]
    show('status', 'web')
    print('blamed:', [hook['culprit']['subject'] for _, hook in hooks.of('commit.blamed')])
    return 'culprit' in listed or bool(hooks.of('commit.blamed'))


main(scenario)
