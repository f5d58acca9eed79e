"""A host enrols after the backup, and is off during the restore. Its boot repeats its enrolment, as `fleetwave-join` in a start-up script does. It never comes back on record:
it runs new builds uncounted, and cannot be revoked. The control only starts its agent.
CASE=released: its agent is of the last release, and stays up. The control has this version."""
import time

from harness.operations import backup, commands, define, fleet, restore, service, ship, start, stop, token
from harness.rig import BINARY, CASE, CONTROL, RELEASED, apply, fw, get, main, must_fw, need, show, until


def scenario():
    fleet()
    apply(service()), ship('b1'), backup()
    define('late', 'agent', '127.74.3.1', '--name', 'late', '--region', 'us-east', '--advertise', '127.74.3.1:7400', '--bind', '127.74.3.1', '--trust-programs')
    join = [*commands['late'], '--enrol-only', '--token', token('--role', 'host', '--any-host')]
    must_fw(*join), start('late', binary=RELEASED if CASE and not CONTROL else BINARY)
    need(until(lambda: get('127.74.3.1')[1] == 'b1', 40), 'the new host does not serve')
    if not CASE:
        stop('late')
    restore(), must_fw('keep', '--thaw')
    if not CASE:
        CONTROL or must_fw(*join)
        start('late')
    time.sleep(15), show('hosts'), show('hosts', 'revoke', 'late', '--reason', 'stolen'), fw('hosts', 'retire', 'late', '--reason', 'stolen')
    ship('b2')
    return until(lambda: get('127.74.3.1')[1] == 'b2', 15)


main(scenario)
