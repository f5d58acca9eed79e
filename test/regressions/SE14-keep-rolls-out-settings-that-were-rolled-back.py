"""A backup is taken while settings roll out, and they are then rolled back. After a restore, `keep --thaw` sends them to every host again.
Right: `keep` adopts what the hosts run, and what was rolled back stays out."""
from harness.operations import backup, ever, expect, fleet, restore, service, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    apply(service('A: good')), ship('b1'), apply(service('A: bad', bake='5m'))
    expect('b1 A=bad', ended=False)
    backup()
    must_fw('rollback', 'web', '--reason', 'bad settings')
    expect('b1 A=good')
    if CONTROL:
        backup()
    restore(), show('keep', '--thaw')
    back = ever('A=bad', 15)
    show('history', 'web'), tell('after keep')
    return back


main(scenario)
