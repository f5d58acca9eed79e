"""A host reaches its relay but no controller, and is given a label that no service uses. It then gets no permit, and serves a rolled-back build while it is listed as present.
Right: it follows the rollback, as it does without the new label."""
import time

from harness.network import play, say
from harness.rig import CONTROL


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    with f.split(['h1'], f.controllers):
        if not CONTROL:
            f.do('hosts', 'label', 'h1', '--set', 'owner=search')
        time.sleep(2)
        f.do('rollback', 'app', '--reason', 'bad')
        back = f.all_serve('v1', 60)
        say('hosts:', f.served())
        f.fw('hosts')
    return not back


play(scenario, controllers=1)
