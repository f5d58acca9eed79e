"""A service of 0.4.0 ($RELEASED) has `data: /var/tmp`. After the upgrade, the service's own temporary folder covers it. The next rollout succeeds, and the program
serves without its files. Right: it gets its data folder, or is not started. The control has the folder within /var/tmp."""
from harness.operations import ONE_HOST, lacks, ledger, put, released_fleet, service, ship, upgrade_agents, upgrade_servers
from harness.rig import CONTROL, apply, main, must


def scenario():
    must('mount', '-t', 'tmpfs', '-o', 'mode=1777', 'tmp', '/var/tmp'), released_fleet()
    apply(service(run_more=', replace: stop-first, data: /var/tmp' + '/db' * CONTROL, more=ONE_HOST)), ship('b1', handle=ledger('DATA')), put('one')
    upgrade_servers(), upgrade_agents(), ship('b2', handle=ledger('DATA'))
    return lacks('one', 'after the next rollout')


main(scenario)
