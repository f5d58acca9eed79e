"""After a backup, a commit ships with its fix, and a force push replaces the fix. After a restore and `keep`, `where` says that the first
is not live. Every host serves it, which nobody can know by then, so `where` should say that. The control has no restore."""
import time

from harness.builds import stage
from harness.restores import begin, live, lose_controllers, push, restore, served
from harness.rig import CONTROL, git, main, must_fw, need, show


def scenario():
    begin()
    must_fw('backup', 'backup')
    broken = push('2', 'broken')
    live(push('3', 'mended'))
    git('reset', '-q', '--hard', broken), push('4')
    if not CONTROL:
        restore(lose_controllers())
    time.sleep(20)
    need(served() == ['3'] * 3, f'hosts serve {served()}')
    said = show('where', broken)[1]
    return stage(broken) != 'live' and (CONTROL or stage(broken) != 'unknown' or 'perhaps on 3 more' not in said)


main(scenario)
