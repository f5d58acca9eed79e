"""After two changes of settings, `rollback` says "If the build is bad too, run ...". That command undoes the other change, and the bad build runs on, unbarred.
Right: the command that it gives takes the build away."""
import re

from harness.orders import change, served, service, ship
from harness.rig import CONTROL, apply, main, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    file = lambda value: service(f', env: {{MODE: {value}}}')
    apply(file('a')), ship(1), ship(2), change(file('b'))
    if not CONTROL:
        change(file('c'))
    advice = re.search(r'build is bad too, run `fleetwave ([^`]+)`', show('rollback', 'web')[1])
    if not advice:
        return False
    show(*advice[1].split())
    back = until(lambda: served(hosts) == ['1'] * 3, 15)
    print('hosts serve', served(hosts))
    return not back


main(scenario)
