"""Six hosts of eight are excluded with --yes, and are included again. Their waiver stays on record. Later four of them are excluded, which is half
and needs no confirmation, and two other hosts die. `ignore_silent` should have no room left, but takes both out of the count, and a rollout
succeeds on two hosts of eight. Right: a confirmation ends with its order, so the rollout does not succeed.

With CONTROL=1 the first exclusion is left out.
"""
import time

from harness.core import settle_leader, succeed
from harness.network import play, say
from harness.rig import CONTROL


def scenario(f):
    f.apply(deadline=30, ignoreSilent={'afterMs': 10000, 'max': {'hosts': 4}}), succeed(f, 'v1'), settle_leader()
    if not CONTROL:
        f.do('hosts', 'exclude', *f.hosts[:6], '--yes', '-m', 'a power cut', lines=1)
        f.do('hosts', 'include', *f.hosts[:6], lines=1)
    succeed(f, 'v2')
    f.do('hosts', 'exclude', *f.hosts[:4], '--until-included', '-m', 'planned work', lines=1)
    f.power_off('h7', 'h8')
    time.sleep(15)
    ending = f.ending(f.ship('v3'), 45)
    say(ending.get('outcome'), ending.get('reason'))
    return ending.get('outcome') == 'OUTCOME_SUCCEEDED' and 2 * ending['healthyCount'] < len(f.hosts)


play(scenario, hosts=8)
