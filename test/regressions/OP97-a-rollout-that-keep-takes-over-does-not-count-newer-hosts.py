"""A host that is newer than the backup cannot start a build, so its rollout waits at 3 of 4. The controllers are lost. That host's agent is down at `keep`, and back a second later.
It is put on record, but the rollout succeeds as 3 of 3, and does not name it. Right: it counts, as it did before. In the control its agent stays up."""
import time

from harness.operations import backup, define, enrol, expect, fleet, history, idle, restore, service, settle, ship, start, stop
from harness.rig import CONTROL, apply, get, main, need, show, until

NEW = '127.74.0.50'


def scenario():
    fleet(), apply(service()), ship('b1'), apply(service(bake='20s').replace('15s', '10m')), settle(6), backup()
    define('new', 'agent', NEW, '--name', 'new', '--region', 'us-east', '--advertise', NEW + ':7400', '--bind', NEW, '--trust-programs')
    enrol('new', '--any-host'), start('new')
    need(until(lambda: get(NEW)[1] == 'b1' and idle(), 90), 'the new host does not serve')
    ship('b2', '--detach', before='time.sleep(3000 * (os.environ["FLEETWAVE_HOST"] == "new"))'), expect('b2', ended=False)
    if not CONTROL:
        stop('new')
    restore()
    need(show('keep', '--thaw')[0] == 0, '`keep` is refused')
    if not CONTROL:
        start('new')
    until(lambda: idle() or time.sleep(1), 45), show('show', history()[0]['id']), show('hosts')
    return history()[0].get('ending', {}).get('outcome') == 'OUTCOME_SUCCEEDED' and get(NEW)[1] != 'b2'


main(scenario)
