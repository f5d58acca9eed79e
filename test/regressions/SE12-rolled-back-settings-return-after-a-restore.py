"""Settings are rolled back after the backup, and a build follows. After a restore and `keep`, a rollback of that build sends the settings out again.
Right: they stay out until somebody applies them again."""
from harness.operations import backup, expect, fleet, history, restore, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    apply(service('A: good')), ship('b1'), apply(service('A: bad'))
    expect('b1 A=bad')
    backup()
    must_fw('rollback', 'web', '--reason', 'bad settings'), ship('b2')
    expect('b2 A=good')
    if not CONTROL:
        restore(), show('keep', '--thaw')
    show('rollback', 'web', '--rollout', history()[0]['id'], '--reason', 'bad build')
    settle(10)
    show('history', 'web')
    return any('A=bad' in text for text in tell('after the rollback'))


main(scenario)
