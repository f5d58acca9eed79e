"""A host's disk hangs, and then the member list changes, here by `limits set`. The agent blocks in saving it, and the host serves a rolled-back build for as long as the disk hangs.
Right: it goes back, as it does with a hung disk and no new member list. With CASE=relay it is the disk of the only relay, and no host goes back."""
import time

from harness.network import play, say
from harness.rig import CASE, CONTROL


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    with f.hung_disk('r1' if CASE == 'relay' else 'h1'):
        if not CONTROL:
            f.do('limits', 'set', '--host', '5000', lines=1)
        time.sleep(2)
        f.do('rollback', 'app', '--reason', 'bad')
        back = f.all_serve('v1', 60)
        say('hosts:', f.served())
        f.fw('hosts')
    return not back


play(scenario, controllers=1, relays=1, hangs='h1 r1'.split())
