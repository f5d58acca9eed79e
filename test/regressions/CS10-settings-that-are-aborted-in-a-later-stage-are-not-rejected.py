"""New settings look wrong in the second stage, and an operator aborts their rollout. The manual says that this rejects them. But the next build takes them to every host, after the thaw.
Right: they stay out until --retry. CONTROL=1 aborts them in the first stage.
"""
from harness.operations import expect, fleet, idle, served, service, ship, tell
from harness.rig import CONTROL, apply, fw, main, must_fw, need, show, until

STAGES = 'stages: [{name: first, hosts: {region: us-east}}, {name: rest}]'


def scenario():
    fleet(), apply(service(more=STAGES)), ship('b1'), expect('b1')
    apply(service('A: wrong', STAGES, bake='6s'))
    need(until(lambda: served()[0 if CONTROL else 2] == 'b1 A=wrong', 40), 'the settings did not set out')
    need(show('abort', 'web', '-m', 'A is wrong')[0] == 0, 'the abort was refused')
    show('status', 'web', lines=24)
    ship('b2', '--despite-freeze')
    fw('thaw', 'web')
    need(until(lambda: all(text.startswith('b2') for text in served()) and idle(), 90), 'the next build did not arrive: ' + must_fw('status', 'web'))
    show('history', 'web')
    return 'b2 A=wrong' in tell('afterwards')


main(scenario)
