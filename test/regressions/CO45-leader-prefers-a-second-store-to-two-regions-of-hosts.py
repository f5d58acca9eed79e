"""The leader reaches one relay of three, and both stores. The followers reach every relay, and one store. The leader stays, and a confirmed rollback does not reach two regions.
Right: every host, each of which reaches a relay that reaches a majority, goes back."""
import contextlib, time

from harness.network import play, say
from harness.rig import CASE, CONTROL


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    leader, *followers = f.roles()
    with contextlib.ExitStack() as faults:
        faults.enter_context(f.split([leader], ['r2', 'r3']))
        if CASE != 'open':  # Otherwise the hosts can move to the leader's relay.
            faults.enter_context(f.split(['r1'], ['h2', 'h3']))
        if not CONTROL:
            faults.enter_context(f.split(followers, ['s1']))
        time.sleep(20)
        f.do('rollback', 'app', '--reason', 'bad')
        back = f.all_serve('v1', 60)
        say('leader:', f.leader(), 'was', leader, 'hosts:', f.served())
    return not back


play(scenario, relays=3, hosts=3, regions=3)
