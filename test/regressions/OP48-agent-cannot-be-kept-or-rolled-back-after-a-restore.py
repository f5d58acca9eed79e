"""The backup is from just before the fleet's first `upgrade`, as the manual advises. After the restore, neither `keep` nor `rollback` knows the agent that hosts
run, and both ask for a service file that does not exist. Right: `keep` adopts it, and it can be rolled back. The control takes the backup afterwards."""
from harness.operations import backup, findings, released_fleet, restore, service, ship, upgrade_agents, upgrade_in_turn
from harness.rig import CONTROL, apply, main, show, write


def scenario():
    released_fleet()
    apply(service()), ship('b1'), backup()
    upgrade_in_turn(), upgrade_agents()
    if CONTROL:
        backup()
    restore(), show('keep', '--thaw'), show('keep', 'fleetwave-agent'), print('doctor finds', findings())
    if not CONTROL:
        write('agent.yaml', 'name: fleetwave-agent\nrun: {command: ./fleetwave}\n'), show('plan', 'agent.yaml')
    return show('rollback', 'fleetwave-agent', '--reason', 'bad')[0] != 0


main(scenario)
