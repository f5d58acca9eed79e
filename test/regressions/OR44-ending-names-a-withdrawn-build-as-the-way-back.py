"""`rollback --to` build 1 ends the running rollout of build 3. Its ending says "Rolled back ... to build 2", which the same order has barred. Hosts run build 1.
Right: the ending names build 1, or no build."""
from harness.orders import await_served, service, ship
from harness.rig import CONTROL, apply, main, must_fw, show, start_fleet, web_service


def scenario():
    hosts = start_fleet()
    apply(service())
    first, second = ship(1), ship(2)
    apply(web_service('rollout: {waves: [100], bake: 2m}'))
    running = ship(3, '--detach')['id']
    await_served(hosts, 3)
    target, other = (second, first) if CONTROL else (first, second)
    must_fw('rollback', 'web', '--to', target['id'])
    await_served(hosts, 2 if CONTROL else 1)
    return f'to build {other["release"]["build"][:12]}' in show('watch', running)[1]


main(scenario)
