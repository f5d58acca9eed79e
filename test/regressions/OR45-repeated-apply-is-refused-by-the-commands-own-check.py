"""An `apply --key K` that ran is repeated after `hosts` has been widened. It exits with 4 and asks for --allow-stop, although the repeat would stop nothing.
Right: a repeat gets the first answer."""
from harness.orders import service, ship
from harness.rig import CONTROL, apply, main, must_fw, show, start_fleet, write


def scenario():
    start_fleet()
    write('job.yaml', service(more='hosts: {region: us-east}\n'))
    must_fw('apply', 'job.yaml', '--key', 'job'), ship(1)
    if not CONTROL:
        apply(service())
    return show('apply', 'job.yaml', '--key', 'job')[0] != 0


main(scenario)
