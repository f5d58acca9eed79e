"""A repeated `approve --build B` approves new settings, if they went out with a `ship` of B. They reach the last stage untested.
Right: it is refused, as it is when the same settings roll out by themselves."""
from harness.orders import STAGES, await_rollouts, await_served, change, served, service, ship
from harness.rig import CONTROL, apply, main, must_fw, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    apply(service(', env: {MODE: tested}', STAGES))
    build = ship(1)['release']['build']
    must_fw('approve', 'web', '--build', build), await_rollouts(2)
    if CONTROL:
        change(service(', env: {MODE: risky}', STAGES))
    else:
        must_fw('freeze', 'web', '--reason', 'the settings are to go with the ship')
        apply(service(', env: {MODE: risky}', STAGES)), must_fw('ship', '--build', build, '-s', 'web', '--despite-freeze'), must_fw('thaw', 'web')
    await_served(hosts[:1], 'risky', '/env/MODE')
    show('approve', 'web', '--build', build[:12])
    until(lambda: 'risky' in served(hosts[1:], '/env/MODE'), 8)
    print('hosts have', served(hosts, '/env/MODE'))
    return 'risky' in served(hosts[1:], '/env/MODE')


main(scenario)
