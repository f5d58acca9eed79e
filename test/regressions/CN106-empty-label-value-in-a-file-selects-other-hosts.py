"""A template has `hosts: {tier: "$TIER"}`, and the variable is not set. The file is taken, and the service runs on every host that has no such label.
`--label tier=` and other empty text in a file are refused. Right: a refusal. The control sets the variable."""
from harness.operations import AGENTS, fleet, service, ship, tell
from harness.rig import CONTROL, main, must_fw, show, write


def scenario():
    fleet()
    must_fw('hosts', 'label', AGENTS[0], '--set', 'tier=test')
    write('service.yaml', service(more='hosts: {tier: "%s"}' % ('test' * CONTROL)))
    if show('apply', 'service.yaml')[0]:
        return False
    ship('b1')
    return 'b1' in tell('hosts serve')[1:]


main(scenario)
