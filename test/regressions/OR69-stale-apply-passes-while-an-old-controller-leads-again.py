"""During an upgrade, a new leader takes a change of the bake time and of an approval, and dies. Under the old controller that follows, a colleague's older copy of the file takes both back with no refusal.
Right: it is refused, as by either version alone (the control upgrades nobody). Needs RELEASED."""
import json, os, time

from harness.operations import CONTROLLERS, TWO_STAGES, released_fleet, service, start, stop
from harness.rig import BINARY, CONTROL, apply, fw, main, must_fw, need, show, until, write


def leader():
    return until(lambda: next((line.split()[0] for line in fw('controllers')[1].splitlines() if 'leads' in line), None), 60)


def scenario():
    old = released_fleet()
    token = json.loads(must_fw('token', 'create', '--role', 'admin', '--json'))['token']
    must_fw('login', 'other', '--token', token, '--identity', os.path.abspath('other'))
    write('older.yaml', service('A: a', TWO_STAGES.replace(', approval: true', ''), bake='1s')), must_fw('apply', 'older.yaml')
    first = CONTROLLERS[0]
    stop(first), start(first, binary=old if CONTROL else BINARY)
    for _ in range(15):
        time.sleep(3)
        if (now := leader()) == first:
            break
        stop(now), start(now, binary=old)
    need(leader() == first, 'the upgraded controller never led')
    apply(service('A: a', TWO_STAGES, bake='5m'))
    stop(first), leader()
    return show('apply', 'older.yaml', '--identity', os.path.abspath('other'))[0] == 0


main(scenario)
