"""Thirteen builds ship after the backup, so the stores delete the backup's. After the restore and `keep`, the last two are rolled back. The second rollback
passes over the builds that the stores have, for the deleted one, and hosts serve the barred build for ever. CASE=recorded gets there by `keep --recorded`.
Right: hosts go to a build that exists, or the order is refused. The control takes the backup after those builds."""
import os

from harness.operations import AGENTS, STORES, backup, expect, findings, fleet, history, restore, served, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, show, until


def scenario():
    fleet()
    apply(service()), ship('a'), ship('b0'), backup()
    first = history()[0]['release']['build']
    for i in range(1, 14):
        ship(f'b{i}')
    print('deleted', until(lambda: not any(os.path.exists(f'fleet/data/{node}/builds/{first}') for node in STORES + AGENTS), 90))
    show('history', 'web', lines=2)
    if CONTROL:
        backup()
    restore()
    if CASE == 'recorded':
        code, text = show('keep', 'web', '--recorded', '--thaw')
        left = None if CONTROL else 'b13'
    else:
        must_fw('keep', '--thaw'), show('rollback', 'web', '--reason', 'bad'), expect('b12')
        code, text = show('rollback', 'web', '--reason', 'bad too', '--rollout', history()[1]['id'])
        left = 'b12'
    until(lambda: left not in served(), 45)
    show('hosts'), show('history', 'web'), print('doctor finds', findings())
    return code == 0 and left in tell('in the end')


main(scenario)
