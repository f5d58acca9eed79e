"""After the backup, a file adds `run.data` and a new secret, and drops `drain: 1s`. After `keep`, `status` calls the settings that hosts run rejected.
With CASE=kill a host is saving as it leaves the service, and `keep` has it killed by the backup's drain.
Right: `keep` adopts the file that hosts run. The control sets the secret before the backup."""
import time

from harness.operations import ADDRESSES, AGENTS, ON_DB, backup, fleet, patient, put, restore, secret, service, ship, store, tell
from harness.rig import CASE, CONTROL, apply, get, main, must_fw, show, until


def scenario():
    fleet()
    for name in AGENTS:
        must_fw('hosts', 'label', name, '--set', 'tier=db')
    apply(service(more='hosts: {tier: db}')), ship('b1')
    if CONTROL:
        secret('p1')
    backup()
    if not CONTROL:
        secret('p1')
    apply(patient(env='PW: {secret: PW}', more='hosts: {tier: db}', run_more=ON_DB), '--hold')
    ship(store('b2', 'os.environ["DATA"] + "/ledger"', seconds=45)), put('one')
    file = get(ADDRESSES[0], '/file')[1]
    if CASE == 'kill':
        must_fw('hosts', 'label', AGENTS[0], '--remove', 'tier'), time.sleep(3)
    restore(), show('keep', '--thaw')
    if CASE == 'kill':
        saved = until(lambda: 'one' in open(file).read(), 50)
        print('its file has', repr(open(file).read()))
        return not saved
    tell('hosts serve')
    return 'rejected' in show('status', 'web', lines=30)[1]


main(scenario)
