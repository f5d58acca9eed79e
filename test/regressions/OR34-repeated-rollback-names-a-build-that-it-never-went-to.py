"""A repeated `rollback --key K`, after a fix has shipped, says "Hosts are returning to" the fix. The order took them to build 1, and nothing is returning.
Right: a repeat gets the first answer."""
from harness.orders import rollouts, service, ship
from harness.rig import CONTROL, apply, main, need, show, start_fleet


def scenario():
    start_fleet()
    apply(service())
    ship(1), ship(2)
    need(show('rollback', 'web', '--rollout', rollouts()[0]['id'], '--key', 'job')[0] == 0, 'the rollback failed')
    fix = 'none' if CONTROL else ship(3)['release']['build']
    return f'returning to build {fix[:12]}' in show('rollback', 'web', '--key', 'job')[1]


main(scenario)
