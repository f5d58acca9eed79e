"""A host enrols after the backup, and its agent is off through `keys rotate` and a restore. It returns while the former keys are still trusted. It never comes back on record:
it follows rollouts uncounted, and `doctor` says nothing. Right: it returns, or is named until it has enrolled again. The control has no rotation before the restore."""
import time

from harness.operations import backup, define, enrol, findings, fleet, restore, service, ship, start, stop
from harness.rig import CONTROL, apply, get, main, must_fw, need, show, until

NEW = '127.74.0.50'


def scenario():
    fleet(), apply(service()), ship('b1'), backup()
    define('new', 'agent', NEW, '--name', 'new', '--region', 'us-east', '--advertise', NEW + ':7400', '--bind', NEW, '--trust-programs')
    enrol('new', '--any-host'), start('new')
    need(until(lambda: get(NEW)[1] == 'b1', 40), 'the new host does not serve'), stop('new')
    if not CONTROL:
        must_fw('keys', 'rotate'), time.sleep(8)
    restore(), must_fw('keep', '--thaw'), start('new'), time.sleep(15)
    print('doctor finds', found := findings())
    if show('hosts', 'show', 'new')[0] != 0:
        return True
    if not CONTROL:
        need('new' in str(found), '`doctor` does not name it')
        stop('new'), enrol('new', '--any-host'), start('new')
    print(ended := ship('b2').splitlines()[-1])
    return '4 of 4' not in ended


main(scenario)
