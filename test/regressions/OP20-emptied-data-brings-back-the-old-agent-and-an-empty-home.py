"""A fleet of the last release is upgraded by the changelog's steps. One host's --data is then emptied. The rolled-out agent was in there, so the package's runs, and starts
the program on an empty home. What that confirms vanishes at a later start. Right: the program has its home. The control installs the new binary on the host too.
CASE=data has a `run.data`, and gives the agent another --data."""
import shutil, time

from harness.operations import AGENTS, commands, flag, ledger, put, released_fleet, service, ship, start, stop, upgrade_agents, upgrade_in_turn, words
from harness.rig import BINARY, CASE, CONTROL, apply, main, must_fw, show


def scenario():
    old, host = released_fleet(), AGENTS[0]
    apply(service(run_more=', replace: stop-first' + ', data: db' * (CASE == 'data'))), ship('b1', handle=ledger('DATA' if CASE == 'data' else 'HOME')), put('one')
    upgrade_in_turn(), upgrade_agents(), put('two'), words('after the upgrade')
    stop(host), must_fw('drain', '--data', flag(host, '--data')), shutil.rmtree(flag(host, '--data'))
    if CASE == 'data':
        commands[host][commands[host].index('--data') + 1] += '-new'
    start(host, binary=BINARY if CONTROL else old)
    first = words('after --data was emptied')
    put('three'), time.sleep(20), show('hosts', 'show', host), show('doctor')
    stop(host), must_fw('drain', '--data', flag(host, '--data')), start(host, binary=BINARY if CONTROL else old)
    return [first, words('after a reboot')] != [['one', 'two'], ['one', 'two', 'three']]


main(scenario)
