"""A build fails in its rollout after the backup, and is barred. After a restore and `keep` it ships again, and hosts serve it.
Right: `keep` bars again what was rolled back since the backup. CASE=many has 17 rollbacks by an operator, of which the first is lost."""
from harness.operations import backup, build, ever, expect, fleet, history, restore, service, ship
from harness.rig import CASE, CONTROL, apply, fw, main, must_fw, need, show

DIES = 'import threading; threading.Timer(2, os._exit, [1]).start()'


def scenario():
    fleet()
    apply(service()), ship('good'), backup()
    if CASE == 'many' or CONTROL:
        for name in ['bad'] + [f'next{i}' for i in range(0 if CONTROL else 16)]:
            ship(name), must_fw('rollback', 'web', '--rollout', history()[0]['id'], '--reason', 'bad build')
    else:
        apply(service(bake='5m')), fw('ship', build('bad', before=DIES), '-s', 'web')
    expect('good')
    need(fw('ship', 'bad', '-s', 'web', '--detach')[0] == 4, 'the build was not barred')
    restore(), show('keep', '--thaw'), show('ship', 'bad', '-s', 'web', '--detach')
    return ever('bad', 10)


main(scenario)
