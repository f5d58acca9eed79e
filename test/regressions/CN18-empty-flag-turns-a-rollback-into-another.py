"""`rollback --secret ""`, as from an unset variable, withdraws and bars the live build. CASE=rollout, to: those flags are dropped too.
Right: an empty value is refused, and nothing changes."""
from harness.builds import service, serving, ship
from harness.rig import CASE, CONTROL, apply, main, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    apply(service())
    ship('1')
    ship('2')
    code, _ = show('rollback', 'web', '--' + (CASE or 'secret'), 'nothing' if CONTROL else '')
    until(lambda: '1' in serving(hosts), 3 if code else 30)
    print('hosts serve', serving(hosts))
    return '1' in serving(hosts)


main(scenario)
