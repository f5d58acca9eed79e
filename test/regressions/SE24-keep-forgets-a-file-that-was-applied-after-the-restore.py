"""After a restore the operator applies a file with the backup's run section, and then runs `keep`. That replaces the section by the hosts' own, and says nothing.
Right: the file that was applied after the restore rolls out, as any other does."""
from harness.operations import backup, expect, fleet, restore, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, show, write


def scenario():
    fleet()
    apply(service('A: 1')), ship('b1'), backup(), apply(service('A: 2'))
    expect('b1 A=2')
    restore()
    wanted = 3 if CONTROL else 1
    write('service.yaml', service(f'A: {wanted}'))
    if show('apply', 'service.yaml')[0] == 4:
        return False
    show('keep', '--thaw')
    settle()
    show('status', 'web')
    return tell('at the end') != [f'b1 A={wanted}'] * 3


main(scenario)
