"""A host dies, and a new host gets its address, as in any cloud. `logs program --grep` then prints the new host's lines under the dead one's name too,
and exits with 0. With CASE=controller a dead controller's successor has its address, and `controllers` and `doctor` call the dead one a sound voter.
Right: the dead node is named as one that cannot be asked. The control gives the successor another address."""
import json
import time

from harness.operations import ADDRESSES, CONTROLLERS, add_controller, define, enrol, findings, flag, fleet, lose, service, ship, shut_down, start
from harness.rig import CASE, CONTROL, apply, get, main, must_fw, need, show, until

ELSEWHERE = '127.74.0.50'


def host():
    apply(service()), ship('b1', before='print("hello from", os.environ["FLEETWAVE_HOST"], flush=True)')
    shut_down('eu-west-1')
    address = ELSEWHERE if CONTROL else ADDRESSES[1]
    define('new', 'agent', address, '--name', 'new', '--region', 'eu-west', '--advertise', address + ':7400', '--bind', address, '--trust-programs')
    enrol('new', '--any-host'), start('new')
    need(until(lambda: get(address)[1] == 'b1', 60), 'the new host does not serve')
    show('logs', 'program', 'web', 'eu-west-1')
    _, text = show('logs', 'program', 'web', '--grep', 'hello')
    return any('eu-west-1' in line and 'hello from new' in line for line in text.splitlines())


def controller():
    dead = CONTROLLERS[1]
    lose(dead), add_controller('c4', ELSEWHERE if CONTROL else flag(dead, '--metrics-listen').split(':')[0])
    must_fw('controllers', 'promote', 'c4'), time.sleep(10)
    show('controllers'), print('doctor finds', findings())
    return next(row['state'] for row in json.loads(must_fw('controllers', '--json'))['controllers'] if row['name'] == dead) in ('follows', 'leads')


def scenario():
    fleet()
    return controller() if CASE == 'controller' else host()


main(scenario)
