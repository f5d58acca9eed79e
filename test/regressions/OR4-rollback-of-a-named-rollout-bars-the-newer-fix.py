"""`rollback --rollout R` is to "refuse unless this is the rollout that would be undone". While a fix is rolling out, it ends the fix and bars its build.
Right: it is refused, as it is once the fix has succeeded, or at least the fix can be shipped again."""
from harness.orders import await_served, service, ship
from harness.rig import CONTROL, apply, main, must_fw, show, start_fleet, web_service


def scenario():
    hosts = start_fleet()
    apply(service())
    ship(1)
    bad = ship(2)
    apply(web_service('rollout: {waves: [100], bake: 12s}'))
    fix = ship(3, '--detach')
    await_served(hosts, 3)
    if CONTROL:
        must_fw('watch', fix['id'])
    show('rollback', 'web', '--rollout', bad['id'])
    ended = show('watch', fix['id'])[0]
    return ended != 0 and 'barred' in show('ship', 'v3', '-s', 'web')[1]


main(scenario)
