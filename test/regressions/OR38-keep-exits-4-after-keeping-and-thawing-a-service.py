"""`keep --thaw` after a restore is refused for one service, carries its order out for the other, and exits with 4, "refused, and will never run".
Right: nothing is done, or the exit code is 5, "only a part did"."""
from harness.orders import QUICK, connect, lose_controllers_and_restore, service, ship
from harness.rig import CONTROL, apply, main, must_fw, need, show, start_fleet


def scenario():
    start_fleet()
    jobs = 'name: jobs\nrun: {command: sleep 600}\n' + QUICK
    apply(service()), ship(1)
    apply(jobs), must_fw('ship', 'v1', '-s', 'jobs')
    must_fw('backup', 'fleet.backup')
    if not CONTROL:
        apply(jobs + 'hosts: {region: [us-east, eu-west]}\n')
    ship(2)
    lose_controllers_and_restore('fleet.backup')
    frozen = lambda: connect()('GetService', {'service': 'web'}).get('frozenBecause')
    need(frozen(), 'the restore froze nothing')
    code, _ = show('keep', '--thaw')
    print('web is frozen:', bool(frozen()))
    return code in (1, 2, 4) and not frozen()


main(scenario)
