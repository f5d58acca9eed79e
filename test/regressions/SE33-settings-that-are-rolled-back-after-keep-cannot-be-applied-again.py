"""Settings from after the backup are adopted by `keep`, and later rolled back. Applying their file with --retry exits 0 and never changes a host.
Right: a rejected change stays out only until somebody makes it again."""
from harness.operations import backup, expect, fleet, restore, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    apply(service('A: 1')), ship('b1'), backup(), apply(service('A: 2'))
    expect('b1 A=2')
    if not CONTROL:
        restore(), show('keep', '--thaw')
    must_fw('rollback', 'web', '--reason', 'too early')
    expect('b1 A=1')
    print(apply(service('A: 2'), '--retry'))
    settle()
    return tell('after the apply') != ['b1 A=2'] * 3


main(scenario)
