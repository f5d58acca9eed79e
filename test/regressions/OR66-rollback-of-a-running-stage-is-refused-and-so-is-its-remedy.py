"""A bad build came with a first `run.data`, and is baking in the last stage. `rollback` is refused though there is no former folder, and the remedy that it names fails too.
Right: the rollback, or what its refusal says, takes the build off the hosts. The control adds a variable instead."""
import re, time

from harness.operations import TWO_STAGES, expect, fleet, service, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    file = lambda env, more='', run='', bake='0s': service(env, more, ', replace: stop-first' + run, bake)
    apply(file('A: a')), ship('b1')
    new = ('A: a, C: c', TWO_STAGES, '' if CONTROL else ', data: cache')
    apply(file(*new), '--hold'), ship('b2', '--detach')
    expect('b2 A=a', 'b1 A=a', 'b1 A=a')
    apply(file(*new, bake='5m')), must_fw('approve', 'web')
    expect('b2 A=a', ended=False)
    code, text = show('rollback', 'web')
    if code:
        show('freeze', 'web', '--reason', 'as told')
        for command in re.findall(r'`fleetwave ([^`]*)`', text):
            show(*command.split(), *['--detach'] * command.startswith('ship'))
    time.sleep(15)
    return any('b2' in text for text in tell('at the end'))


main(scenario)
