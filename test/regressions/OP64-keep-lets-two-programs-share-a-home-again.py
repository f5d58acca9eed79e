"""The backup's file states start-first. A later one drops that, since the program now keeps a store in its home. After a restore and `keep --thaw`, a `ship` runs two
programs on that home, and a confirmed write is lost. Right: `keep` adopts what the hosts' goal says. The control takes the backup after the later file."""
import time

from harness.operations import backup, fleet, lacks, patient, put, restore, ship, store
from harness.rig import CONTROL, apply, main, need, show, with_home


def scenario():
    with_home('data')
    fleet()
    apply(patient(run_more=', replace: start-first')), ship('b1'), backup()
    apply(patient()), ship(store('b2')), put('one'), ship(store('b3'))
    need(not lacks('one', 'before the restore'), 'a switch loses writes already')
    if CONTROL:
        backup()
    put('two'), restore(), show('keep', '--thaw'), ship(store('b4')), time.sleep(5)
    return lacks('two', 'after the next build')


main(scenario)
