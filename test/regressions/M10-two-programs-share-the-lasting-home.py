"""A store keeps its file in the home that Fleetwave gives it. No guard fires, a ship runs two copies on that file, and synced writes are lost.
Right: no confirmed write is lost, or the file or the ship is refused until run.replace is stated."""
from harness.hosts import HOST, QUICK, counter, loses_writes_during, main, ship, small_fleet, try_apply
from harness.rig import CONTROL, get, show, web_service, write


def scenario():
    small_fleet()
    counter('HOME')
    if not try_apply(web_service(QUICK, ', replace: stop-first' if CONTROL else '')):
        return False
    ship('web', '1')
    if get(HOST, '/add/first')[0] != 200:
        return False
    write('build/version', '2')
    return loses_writes_during(lambda: show('ship', 'build', '-s', 'web', lines=2), '2')


main(scenario)
