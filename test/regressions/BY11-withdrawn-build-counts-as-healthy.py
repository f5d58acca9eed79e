"""After a rollback, while every host still serves the withdrawn build, `status` shows the earlier build, "3/3" healthy and "idle", and `doctor` finds nothing.
Hosts should count as healthy only on their goal, or `status` should say that they have yet to go back."""
import re

from harness.rig import apply, main, show, start_fleet, web_service
from harness.stores import QUICK, SLOW_START, patient, served, ship, status, withdraw_slowly


def scenario():
    hosts = start_fleet()
    apply(patient(web_service(QUICK)))
    ship('1', before=SLOW_START), ship('2')
    withdraw_slowly(hosts)
    text = show('status')[1]
    show('doctor'), show('hosts')
    print('hosts serve', served(hosts), 'and the health is', status()['health'])
    return served(hosts) == ['2'] * 3 and bool(re.search(r'3/3 +0 +idle$', text)) and not re.search('PROBLEM|warning', text)


main(scenario)
