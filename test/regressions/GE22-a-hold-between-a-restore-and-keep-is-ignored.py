"""A commit ships after a backup, and a build by hand then replaces it. Between the restore and `keep`, `hold` of that commit is confirmed.
After `keep` and a thaw, the next train brings it to every host. Right: the hold is refused, or holds. In the control the commit has never shipped."""
from harness.builds import stage
from harness.restores import begin, live, lose_controllers, push, restore, served
from harness.rig import CONTROL, git, main, must_fw, need, show, until, web, write


def scenario():
    begin()
    must_fw('backup', 'backup')
    if CONTROL:
        must_fw('freeze', 'web', '--reason', 'wait')
    risky = push('2')
    if not CONTROL:
        live(risky)
    web('hotfix', 'hotfix')
    must_fw('ship', 'hotfix', '-s', 'web', '--despite-freeze')
    restore(lose_controllers(), keep=False)
    need(until(lambda: stage(risky), 30), 'the commit was not seen again')
    if show('hold', risky, '--reason', 'it is why we shipped by hand')[0] != 0:
        return False
    write('src/NEWS', 'later\n')
    git('add', '-A'), git('commit', '-q', '-m', 'later'), git('push', '-q', 'origin', 'main')
    need(until(lambda: show('keep', 'web')[0] == 0, 60), 'no keep')
    show('thaw', 'web', '--replace-hotfix')
    shipped = until(lambda: '2' in served(), 30)
    show('where', risky)
    return shipped


main(scenario)
