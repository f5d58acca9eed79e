"""`upgrade --key K` is repeated with a binary that has other bytes. It says "Succeeded", and no host gets that binary.
Right: a refusal. The control gives it a new key."""
import json, os

from harness.rig import BINARY, CONTROL, main, must_fw, need, show, start_fleet, write


def scenario():
    start_fleet()
    for name in 'one', 'two':
        write(name, '', 0o755)
        with open(name, 'wb') as f:
            f.write(open(BINARY, 'rb').read() + name.encode())
    upgrade = lambda name, key: show('upgrade', os.path.abspath(name), '--waves', '100', '--bake', '1s', '--key', key, lines=4)[0]
    history = lambda: len(json.loads(must_fw('history', 'fleetwave-agent', '--json'))['rollouts'])
    need(upgrade('one', 'job') == 0, 'the first upgrade failed')
    before = history()
    return upgrade('two', 'job-2' if CONTROL else 'job') == 0 and history() == before


main(scenario)
