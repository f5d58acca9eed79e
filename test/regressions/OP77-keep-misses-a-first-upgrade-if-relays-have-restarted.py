"""The first `upgrade` came after the backup, and the relays have restarted, as in any power cut. `keep` exits with 0 without it, `doctor` finds nothing, and
the agent cannot be rolled back: there is no such service, nor a file to apply. Right: `keep` adopts it. The control's relays stay up."""
from harness.operations import CONTROLLERS, RELAYS, backup, findings, lose, released_fleet, restore, service, ship, start, stop, upgrade_agents, upgrade_in_turn
from harness.rig import CONTROL, apply, main, show


def scenario():
    released_fleet(), apply(service()), ship('b1'), upgrade_in_turn(), backup(), upgrade_agents(), lose(*CONTROLLERS)
    if not CONTROL:
        stop(*RELAYS), start(*RELAYS)
    restore(lost=False), show('keep', '--thaw'), print('doctor finds', findings()), show('keep', 'fleetwave-agent')
    return show('rollback', 'fleetwave-agent', '--reason', 'bad')[0] != 0


main(scenario)
