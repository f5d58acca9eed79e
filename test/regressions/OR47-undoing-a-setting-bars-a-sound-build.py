"""A variable goes from a to b and back to a. Rolling back those two rollouts of settings withdraws and bars build 2, which neither brought. Hosts go to build 1.
Right: hosts end on build 2 with a, as they do when the second change is to c."""
from harness.orders import await_served, change, served, service, ship
from harness.rig import CONTROL, apply, main, need, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    file = lambda value: service(f', env: {{MODE: {value}}}')
    apply(file('a')), ship(1), ship(2)
    changes = change(file('b')), change(file('c' if CONTROL else 'a'))
    need(show('rollback', 'web', '--rollout', changes[1]['id'])[0] == 0, 'the first rollback failed')
    await_served(hosts, 'b', '/env/MODE')
    show('rollback', 'web', '--rollout', changes[0]['id'])
    until(lambda: served(hosts, '/env/MODE') == ['a'] * 3, 15)
    show('history', 'web')
    print('hosts serve', served(hosts))
    return '1' in served(hosts)


main(scenario)
