"""A service with run.data was stored under 0.2.0 without run.replace. After the upgrade its rollback runs both programs on the folder, and loses synced writes.
Right: the rollback stops first, or is refused until the file states run.replace. Needs PREVIOUS."""
from harness.hosts import HOST, QUICK, agent, counter, loses_writes_during, main, old_apply, old_fleet, ship, shut_down_host, upgrade_servers
from harness.rig import CONTROL, PREVIOUS, get, need, show, until, web_service


def scenario():
    old_fleet()
    counter('DATA')
    old_apply(web_service(QUICK, ', data: db' + (', replace: stop-first' if CONTROL else '')))
    for version in '12':
        ship('web', version, cli=PREVIOUS)
    upgrade_servers()
    shut_down_host()
    agent()
    need(until(lambda: get(HOST)[1] == '2', 30), 'the host did not return')
    return loses_writes_during(lambda: show('rollback', 'web', '--reason', 'test'), '1')


main(scenario)
