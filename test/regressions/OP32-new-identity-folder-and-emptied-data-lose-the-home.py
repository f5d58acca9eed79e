"""A host enrols again with a new --identity folder, and its program keeps its home. When --data is emptied later, the program starts on an empty home.
Right: homes outlive --data. The control enrols in the same folder."""
import shutil

from harness.operations import AGENTS, commands, flag, fleet, healthy, ledger, put, reboot, service, ship, start, stop, token, words
from harness.rig import CONTROL, apply, main, must_fw, need


def scenario():
    fleet()
    host = AGENTS[0]
    apply(service(run_more=', replace: stop-first')), ship('b1', handle=ledger('HOME')), put('one'), stop(host)
    shutil.rmtree(f'fleet/identities/{host}')
    node = host if CONTROL else 'second'
    commands[node] = [arg.replace(f'identities/{host}', f'identities/{node}') for arg in commands[host]]
    must_fw(*commands[node], '--enrol-only', '--token', token('--role', 'host', '--name', host, '--any-host'))
    start(node), healthy(node), reboot(node), put('two')
    need(words('with the new identity') == ['one', 'two'], 'the home was lost at once')
    stop(node), must_fw('drain', '--data', flag(node, '--data')), shutil.rmtree(flag(node, '--data')), start(node)
    return words('after --data was emptied') == []


main(scenario)
