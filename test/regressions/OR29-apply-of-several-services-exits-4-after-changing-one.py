"""`apply` of a file with two services changes the first, is refused the second, and exits with 4, "refused, and will never run". The first rolls out.
Right: nothing is applied, or the exit code is 5, "only a part did"."""
from harness.orders import WITH_SECRET, served, service, ship
from harness.rig import CONTROL, apply, main, show, start_fleet, until, write


def scenario():
    hosts = start_fleet()
    apply(service(', env: {POOL: old}')), ship(1)
    write('both.yaml', service(', env: {POOL: new}') + '---\nname: jobs\nrun: {command: sleep 600' + ('' if CONTROL else WITH_SECRET) + '}\n')
    code, _ = show('apply', 'both.yaml')
    changed = until(lambda: 'new' in served(hosts, '/env/POOL'), 15)
    print('hosts have', served(hosts, '/env/POOL'))
    return code in (1, 2, 4) and changed


main(scenario)
