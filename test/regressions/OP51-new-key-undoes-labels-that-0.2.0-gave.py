"""A host gets labels by `hosts label` under 0.2.0. After the upgrade it enrols again with its first flags, loses those labels, and stops its program.
Right: that is refused. The control gives the labels after the upgrade. It needs fleetwave-migrate beside the binary or on the PATH."""
import shutil, time

from harness.operations import AGENTS, commands, expect, flag, old_fleet, service, ship, start, stop, tell, token, upgrade_servers
from harness.rig import CONTROL, apply, fw, main, must_fw, need, show


def scenario():
    old_fleet()
    host = AGENTS[0]
    if CONTROL:
        upgrade_servers()
    for name in AGENTS:
        must_fw('hosts', 'label', name, '--set', 'tier=db')
    apply(service(more='hosts: {tier: db}', bake='1s')), ship('b1'), expect('b1')
    if not CONTROL:
        upgrade_servers()
    stop(host), shutil.rmtree(flag(host, '--identity'))
    code, text = fw(*commands[host], '--enrol-only', '--token', token('--role', 'host', '--name', host, '--any-host'))
    print('enrolling:', code, text)
    if code != 0:
        need('labels' in text, text)
        return False
    start(host), time.sleep(15), show('hosts', 'show', host)
    return tell('now')[0] == 'NOTHING'


main(scenario)
