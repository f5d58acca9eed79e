"""A host's disk hangs, and it is given a label that no service uses. It never uses its new certificate, gets no permit, and serves a rolled-back build.
Right: it goes back, as it does with a hung disk and no new label."""
import time

from harness.network import play, say
from harness.rig import CONTROL


def scenario(f):
    f.apply()
    f.settle('v1'), f.settle('v2')
    with f.hung_disk('h1'):
        if not CONTROL:
            f.do('hosts', 'label', 'h1', '--set', 'disk=bad')
        time.sleep(2)
        f.do('rollback', 'app', '--reason', 'bad')
        back = f.all_serve('v1', 60)
        say('hosts:', f.served())
        f.fw('hosts')
    return not back


play(scenario, controllers=1, hangs=['h1'])
