"""The backup has a release at a gate, and a stage was added since. After a restore `keep` says to apply the present file first, and `apply` refuses it.
Right: the operator can adopt what the hosts run. CASE=hosts has a running rollout in the backup, and a later change of `hosts`."""
import time

from harness.operations import TWO_STAGES, backup, expect, fleet, restore, service, ship
from harness.rig import CASE, CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    if CASE == 'hosts':
        apply(service()), ship('b1'), apply(service(bake='4s')), ship('b2', '--detach')
        backup()
        present = service(more='hosts: {region: [us-east, eu-west, ap-south]}')
    else:
        apply(service(more=TWO_STAGES)), ship('b1'), must_fw('approve', 'web')
        expect('b1')
        ship('b2'), backup(), must_fw('approve', 'web')
        present = service(more=TWO_STAGES.replace('{name: rest', '{name: second, hosts: {region: eu-west}}, {name: rest'))
    expect('b2')
    if CONTROL:
        backup()
    apply(present)
    time.sleep(2)
    restore()
    if show('keep', '--thaw')[0] == 0:
        return False
    if show('apply', 'service.yaml')[0] != 0:  # Follow the refusal's advice.
        for order in ['abort'] if CASE == 'hosts' else ['approve', 'thaw', 'rollback']:
            show(order, 'web', '--reason', 'as advised')
        time.sleep(5)
        show('apply', 'service.yaml')
    return show('keep', '--thaw')[0] != 0


main(scenario)
