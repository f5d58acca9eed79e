"""Both stores' buckets are out of reach, as when they have one provider. Their disks and their buckets still have every byte. But the controllers
take the builds for lost, and so let both stores be retired. Right: the last holder is refused, as in the control, which has no outage.
With CASE=rollback, `rollback --to` is refused, since "no store has the build any more"."""
import time

from harness.builds import service, serving, ship
from harness.connectors import BucketFleet as Fleet, call, connection
from harness.rig import CASE, CONTROL, apply, main, show, until


def scenario():
    fleet = Fleet()
    apply(service())
    builds = [ship(version)['release']['build'] for version in '123']
    if not CONTROL:
        fleet.kill('bucket1')
        fleet.kill('bucket2')
        holders = lambda build: call('Control/GetBuild', {'build': build}, over=connection(controller='127.0.7.1'))[1].get('stores')
        until(lambda: time.sleep(1) or not any(map(holders, builds)), 100)
    show('status', lines=9)
    if CASE == 'rollback':
        show('rollback', 'web', '--to', builds[0], '--reason', 'the later ones are bad')
        return not until(lambda: serving(fleet.hosts) == ['1'] * 3, 20)
    return [show('hosts', 'retire', store, '--reason', 'it is failing')[0] for store in ('s1', 's2')] == [0, 0]


main(scenario)
