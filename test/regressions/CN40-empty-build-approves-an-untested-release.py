"""`approve --build "$TESTED"` with an unset variable approves whatever waits, and it goes to every host. CASE=commit.
Right: the empty value is refused."""
from harness.builds import service, serving, ship
from harness.rig import CASE, CONTROL, apply, get, main, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    apply(service(stages=[{'name': 'first', 'hosts': {'region': 'us-east'}}, {'name': 'rest', 'approval': True}]))
    ship('untested')
    code, _ = show('approve', 'web', '--' + (CASE or 'build'), 'abcdef12' if CONTROL else '')
    until(lambda: serving(hosts) == ['untested'] * 3, 3 if code else 30)
    print('the last stage serves', get(hosts[2])[:2])
    return get(hosts[2])[1] == 'untested'


main(scenario)
