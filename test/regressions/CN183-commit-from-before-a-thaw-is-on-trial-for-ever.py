"""After a rollback, one commit breaks the build and another follows, and the service is thawed. The first is `building`, "on trial", but no round ever
begins: nobody is told, and `where --wait` never exits with 3. The control has no rollback, and names the culprit within seconds."""
import json

from harness.builds import COPY, built_service, serving, stage
from harness.connectors import Receiver
from harness.rig import CONTROL, apply, await_live, git, main, merge, must_fw, need, show, until, web, write


def scenario():
    hosts, file = built_service('test ! -e broken; ' + COPY)
    hooks = Receiver()
    web('src', '1')
    first = merge('Begin')
    apply(json.dumps(json.loads(file) | {'notify': [hooks.url]}))
    await_live(first)
    web('src', '2')
    await_live(merge('A fault that no check sees'))
    must_fw('freeze' if CONTROL else 'rollback', 'web', '--reason', 'customers suffer')
    web('src', '3')
    write('src/broken', '')
    git('add', '-A')
    git('commit', '-qm', 'The fix, which breaks the build')
    fix = git('rev-parse', 'HEAD')
    write('src/notes', 'more')
    more = merge('Another commit')
    need(until(lambda: stage(more), 20), 'it was not seen')
    must_fw('thaw', 'web')
    code, _ = show('where', fix, '--wait', '100s')
    show('status', 'web')
    print('webhooks:', [hook['type'] for _, hook in hooks.taken], 'hosts serve', serving(hosts))
    return code == 5 and stage(fix) == 'building'


main(scenario)
