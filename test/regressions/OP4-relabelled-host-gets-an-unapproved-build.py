"""During a rollout in the first stage, a host that no wave has reached is relabelled into a stage that needs an approval. It gets the build all the same.
Right: the host stays on its new stage's release, or the order is refused. The control relabels it before the rollout."""
from harness.operations import AGENTS, expect, fleet, served, service, ship
from harness.rig import CONTROL, apply, main, must_fw, need, show, until

STAGES = 'stages: [{name: test, hosts: {ring: test}}, {name: live, approval: true}]'


def scenario():
    fleet()
    for host in AGENTS[:2]:
        must_fw('hosts', 'label', host, '--set', 'ring=test')
    apply(service(more=STAGES)), ship('b1'), must_fw('approve', 'web'), expect('b1')
    apply(service(more=STAGES, bake='10s').replace('[100]', '[50, 100]'))
    moved = 0
    if CONTROL:
        must_fw('hosts', 'label', AGENTS[moved], '--set', 'ring=live')
    ship('b2', '--detach')
    need(until(lambda: served().count('b2') == 1, 20), 'the first wave did not open')
    if not CONTROL:
        moved = served().index('b1')
        if show('hosts', 'label', AGENTS[moved], '--set', 'ring=live')[0]:
            return False
    got = until(lambda: served()[moved] == 'b2', 25)
    show('hosts', 'show', AGENTS[moved])
    return bool(got)


main(scenario)
