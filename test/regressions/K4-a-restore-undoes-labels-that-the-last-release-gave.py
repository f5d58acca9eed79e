"""A host was relabelled by the last release after the backup. After the upgrade and a restore it gets its old labels back, and stops the service that it had joined.
Right: it keeps the labels in its certificate, and its programs."""
import time

from harness.operations import AGENTS, backup, expect, released_fleet, restore, service, ship, start, stop, tell, upgrade_servers
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    released_fleet()
    label = lambda host: must_fw('hosts', 'label', host, '--set', 'tier=web')
    label(AGENTS[0]), apply(service(more='hosts: {tier: web}')), ship('b1'), backup()
    if CONTROL:
        upgrade_servers()
    label(AGENTS[1])
    expect('b1', 'b1', 'NOTHING')
    if not CONTROL:
        upgrade_servers()
    stop(*AGENTS), start(*AGENTS), time.sleep(3)
    restore(), show('keep', '--thaw')
    time.sleep(12)
    return tell('at the end')[1] != 'b1'


main(scenario)
