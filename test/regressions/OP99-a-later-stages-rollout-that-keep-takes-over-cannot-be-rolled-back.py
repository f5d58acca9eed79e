"""A release is entering the last stage, while the first is two releases ahead. `keep` takes that rollout over, and it succeeds. `rollback --stage` is then refused: "would undo rollout X, not X".
Right: it is rolled back. The control leaves the restore out."""
import time

from harness.operations import TWO_STAGES, backup, expect, fleet, history, restore, service, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet(), apply(service(more=TWO_STAGES)), ship('b1'), must_fw('approve', 'web'), expect('b1'), backup()
    ship('b2'), ship('b3'), ship('b4'), apply(service(more=TWO_STAGES, bake='15s'))
    must_fw('approve', 'web'), expect('b4', 'b2', 'b2', ended=False)
    if not CONTROL:
        restore(), show('keep', '--thaw')
    expect('b4', 'b2', 'b2')
    if show('rollback', 'web', '--stage', 'rest', '--reason', 'bad')[0] != 0:
        show('rollback', 'web', '--rollout', history()[0]['id'], '--reason', 'bad')
    time.sleep(10)
    return 'b2' in tell('later')


main(scenario)
