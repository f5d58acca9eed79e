"""An `overrule` of a leader outlasts the outage that it was given for. In a later one, with no order, a success is confirmed that one lost disk turns into a rollback.
Right: once decisions are durable again the overrule is over, and what is shown later stays."""
import time

from harness.network import play, say
from harness.rig import CONTROL, need, until


def scenario(f):
    f.apply()
    f.settle('v1')
    leader, wiped, spare = f.roles()
    f.kill(spare, *f.stores)
    need(until(lambda: f.ask('Describe', at=leader).get('unsecuredBecause'), 30), 'the leader holds nothing back')
    if not CONTROL:
        f.do('overrule', leader, '--reason', 'first outage', '--accept-data-loss')
    f.start(spare, *f.stores), f.rejoined(spare)
    f.settle('v2')
    time.sleep(10)
    f.fw('controllers'), f.fw('doctor', lines=4)
    need(f.the_leader() == leader, 'the leader has changed')

    f.apply(bake=4, deadline=25)
    f.opened(rollout := f.ship('v3'))
    began = time.time()
    with f.split([spare, *f.stores], [leader, wiped]):
        shown = f.outcome(rollout, 40)
        need(shown, 'no ending was shown')
        f.fw('watch', rollout['id'], lines=2)
        time.sleep(max(0, began + 22 - time.time()))
        f.power_off(leader, wiped), f.wipe(wiped)
    f.start(wiped)
    if not until(f.leader, 30):
        f.start(leader)
    later = f.outcome(rollout, 60)
    need(later, 'no ending')
    f.fw('watch', rollout['id'], lines=2)
    time.sleep(4)
    say('hosts:', f.served())
    return later != shown


play(scenario)
