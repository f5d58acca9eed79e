"""Six services follow one repository, and a commit breaks all their builds. Each sends `commit.held`. Once one has reverted it, most of the others
send nothing more, so their receivers take it for held for good. The control has one service."""
import time

from harness.builds import service, stage
from harness.connectors import Receiver
from harness.rig import CONTROL, apply, await_live, main, merge, need, repository, start_fleet, until, write


def scenario():
    _, origin, hooks = start_fleet(), repository(), Receiver()
    names = [f's{i}' for i in range(1 if CONTROL else 6)]
    write('src/version', '1')
    first = merge('Begin')
    for name in names:
        apply(service(name=name, notify=[hooks.url], hosts={'region': 'us-east'}, run={'command': 'sleep 999'}, source={
            'repository': origin, 'on_culprit': 'revert', 'revert_after': '0s', 'build': 'test ! -e broken; mkdir out; cp version out/', 'output': 'out'}))
    await_live(first)
    write('src/broken', '')
    bad = merge('Break the build')
    need(until(lambda: stage(bad) == 'reverted', 90), 'it was not reverted')
    time.sleep(10)
    events = {name: [hook['type'] for _, hook in hooks.taken if hook.get('service') == name] for name in names}
    print(events)
    return any('commit.held' in sent and 'commit.reverted' not in sent for sent in events.values())


main(scenario)
