"""Under `ignore_silent`, half of the first stage dies during the soak of a new build. It is taken out of the count, and the gate opens.
CASE=retry has no stages: a host dies in the first wave, and the second try of that build succeeds without it. The control has no such rule."""
from harness.network_trains import need, play, told, until
from harness.rig import CASE, CONTROL


def scenario(f):
    rule = {} if CONTROL else {'ignore_silent': {'after': '10s', 'max': 1}}
    if CASE == 'retry':
        f.begin(rollout={'waves': [25, 100], 'bake': '4s', 'deadline': '30s', **rule})
        f.merge('killer')
        victim = need(until(lambda: f.ran('killer'), 30), 'no first wave')[0]
    else:
        f.begin(rollout={'waves': [100], 'bake': '500ms', **rule})
        f.apply(stages=[{'name': 'first', 'hosts': {'region': 'east'}}, {'name': 'rest', 'soak': '25s'}])
        f.reaches(f.merge('killer'), 'at_gate')
        victim = 'h1'
    f.power_off(victim)
    spread = until(lambda: len(f.ran('killer')) == 4 and f.where('killer')[0] == 'live', 120 if CASE else 50)
    told(f, 'history', 'app'), told(f, 'show', 'app'), told(f, 'where', f.ids['killer'])
    return spread


play(scenario, hosts=4)
