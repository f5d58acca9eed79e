"""A stop-first program reads data, and its shard switches one replica at a time. A host is drained just after a rollback has been ordered.
In its turn to go back it stops the program, and at that moment its data is drained. It can then start nothing, and keeps the shard's turn.
The drain waits for that turn, and so do the replicas that serve the bad build. Right: all of it ends within a minute.
In the control the program reads no data."""
import json

from harness.builds import serving
from harness.clients import QUICK
from harness.operations import AGENTS
from harness.pauses import begin
from harness.rig import CONTROL, PYTHON, apply, main, must_fw, need, show, start_fleet, until, web, write


def scenario():
    hosts = start_fleet()
    for name in AGENTS:
        must_fw('hosts', 'label', name, '--set', 'shard=0')
    run = {'command': f'{PYTHON} app.py', 'listen': ':8080', 'replace': 'stop-first', 'home': 'read-only', 'health': {'http': '/'},
           'advertise': {'lead': '3s'}} | ({} if CONTROL else {'reads': ['flags']})
    apply(json.dumps([{'name': 'flags', 'readers': 'web', 'rollout': QUICK},
                      {'name': 'web', 'run': run, 'rollout': QUICK | {'max_unavailable': {'per': {'shard': 1}}}}]))
    write('flags/a', '1'), must_fw('ship', 'flags', 'flags')
    web('v1', '1'), web('v2', '2'), must_fw('ship', 'web', 'v1')
    must_fw('ship', 'web', 'v2'), must_fw('rollback', 'web', '-m', 'a bad build')
    leaving = (first_in_turn(hosts) - 1) % 3  # Its turn comes next.
    drain = begin('hosts', 'drain', AGENTS[leaving], '-m', 'a repair', '--wait')
    others = hosts[:leaving] + hosts[leaving + 1:]
    done = until(lambda: drain.poll() == 0 and serving(others) == ['1', '1'], 90, every=0.5)
    show('hosts'), show('status', 'web', lines=20)
    print('the drain has exited with', drain.poll(), 'and the other hosts serve', serving(others))
    return not done


def first_in_turn(hosts):
    """Returns the first host that has its turn."""
    found = until(lambda: [i for i, text in enumerate(serving(hosts, '/ready')) if text == 'not ready'], 30)
    need(found, 'no host has had a turn')
    return found[0]


main(scenario)
