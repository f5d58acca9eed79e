"""A dead controller is to be replaced, but the new one's port is closed to the others. `promote` fails, and from then on the new one forces an election every five seconds,
so that no host gets its turn under max_unavailable. Right: a controller without a vote disturbs nobody, and rollouts go on."""
from harness.network import play, say
from harness.rig import CONTROL


def scenario(f):
    f.apply()
    f.settle('v1')
    leader, other, dead = f.roles()
    f.power_off(dead)
    with f.split([leader, other], ['c4'], 'no-dial'):
        f.add_controller('c4', start=not CONTROL)
        f.fw('controllers', 'promote', 'c4', '--replacing', dead, timeout=12)
        term = lambda: max(int(f.ask('Describe', at=c).get('term', 0)) for c in [leader, other])
        first = term()
        f.apply(deadline=50, maxUnavailable={'hosts': 1})
        ending = f.outcome(f.ship('v2'), 60)
        say('hosts:', f.served(), 'terms meanwhile:', term() - first)
        f.fw('controllers')
        return not ending or ending[0] != 'OUTCOME_SUCCEEDED'


play(scenario, spares=1)
