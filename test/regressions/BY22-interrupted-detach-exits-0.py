"""`ship --detach` returns "once the stores have the build". Stopped while it waits for the second region, it often exits with 0, though only one store has it.
It should always exit with 5, as `publish` does. It is a race, so there are up to eight tries."""
from harness.rig import CONTROL, apply, main, need, start_fleet, until, web_service
from harness.stores import Node, QUICK, STORES, background, build, finish, ship


def scenario():
    start_fleet()
    apply(web_service(QUICK))
    ship('1')
    stores = [Node(name) for name in STORES]
    if not CONTROL:
        stores[1].stop()
    build('2')
    for _ in range(8):
        client = background('ship', '-s', 'web', 'v2', '--detach')
        need(until(lambda: stores[0].whole() == 2, 60), 'the first store did not take the build')
        waited = not until(lambda: client.poll() is not None, 5)  # noqa: B023
        client.terminate()
        if finish(client, 20) == 0 and waited and stores[1].whole() < 2:
            return True


main(scenario)
