"""A `rollback` after a `secret set` keeps the secret, rightly. But it says that hosts return to "the earlier settings (env.PASSWORD)", and "version 1 -> version 2".
Right: it names no change of the secret, which hosts had before and have after."""
from harness.orders import WITH_SECRET, await_served, change_secret, service, set_secret, ship
from harness.rig import CONTROL, apply, main, show, start_fleet


def scenario():
    hosts = start_fleet()
    set_secret('two' if CONTROL else 'one'), apply(service(WITH_SECRET))
    ship(1)
    bad = ship(2)
    if not CONTROL:
        change_secret('two')
    text = show('rollback', 'web', '--rollout', bad['id'])[1]
    await_served(hosts, 1), await_served(hosts, 'two', '/env/PASSWORD')
    return 'earlier settings' in text or 'settings go back' in text


main(scenario)
