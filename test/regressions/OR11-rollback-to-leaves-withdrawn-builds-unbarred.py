"""After eight releases, `rollback --to` the first marks all seven later ones as withdrawn, but bars only the last five. Builds 2 and 3 ship again.
Right: every withdrawn build is barred. CASE=stages does the same with `rollback --stage`, while the first stage is far ahead."""
from harness.orders import STAGES, await_rollouts, await_served, served, service, ship
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, start_fleet


def scenario():
    hosts = start_fleet()
    apply(service(more=STAGES if CASE else ''))
    last, first = 4 if CONTROL else 11 if CASE else 8, ship(1)
    if CASE:
        must_fw('approve', 'web'), await_rollouts(2), ship(2), must_fw('approve', 'web'), await_rollouts(4)
    for version in range(3 if CASE else 2, last + 1):
        ship(version)
    need(show('rollback', 'web', *(('--stage', 'rest') if CASE else ('--to', first['id'])))[0] == 0, 'the rollback failed')
    await_served(hosts, 1)
    show('history', 'web')
    for version in range(2, last + 1):
        if show('ship', f'v{version}', '-s', 'web', '--despite-freeze', lines=2)[0] == 0:
            print('hosts serve', served(hosts))
            return True
    return False


main(scenario)
