"""A service's home is data, although its file does not say so. `apply --abandon-data` with `home: scratch` is rolled back, and the files are back.
The next secret keeps the earlier settings, but starts the program on an empty, read-only home, and succeeds. Right: those settings keep their home.
CASE=ship sends a build instead of the secret. CASE=hold holds the file instead of rolling it back. CASE=upgraded has a home of 0.4.0 ($RELEASED)."""
from harness.operations import ONE_HOST, fleet, lacks, ledger, put, released_fleet, secret, service, settle, ship, upgrade_agents, upgrade_servers
from harness.rig import CASE, CONTROL, apply, main, must_fw, need


def file(more=''):
    return service(env='PW: {secret: PW}', run_more=more, more=ONE_HOST)


def scenario():
    released_fleet() if CASE == 'upgraded' else fleet()
    apply(service(more=ONE_HOST)), secret('old')
    apply(file('' if CASE == 'upgraded' else ', home: data, replace: stop-first')), ship('b1', handle=ledger('HOME')), put('one')
    if CASE == 'upgraded':
        upgrade_servers(), upgrade_agents()
    else:
        apply(file(', replace: start-first'), '--hold')
    ship('b2', handle=ledger('HOME'))
    if not CONTROL and CASE == 'hold':
        apply(file(', home: scratch'), '--abandon-data', '--hold')
    elif not CONTROL:
        apply(file(', home: scratch'), '--abandon-data'), settle(6)
        need(lacks('one', 'abandoned'), 'the order did not take the home out of data')
        must_fw('rollback', 'web', '--reason', 'it does need its files'), settle(3)
    need(not lacks('one', 'before'), 'the program does not have its files')
    ship('b3', handle=ledger('HOME')) if CASE == 'ship' else secret('new')
    settle(6)
    return lacks('one', 'afterwards')


main(scenario)
