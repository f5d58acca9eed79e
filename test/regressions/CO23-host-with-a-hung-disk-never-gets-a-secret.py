"""A host's disk hangs, a secret is changed, and the build is rolled back. The host has fetched the secret, but waits to save it before it uses it, so it serves the barred build.
Right: it goes back, as it does if the save fails, or if no secret has changed."""
import time

from harness.network import play, say
from harness.rig import BINARY, CONTROL, must


def scenario(f):
    set_secret = lambda value: must(BINARY, 'secret', 'set', 'app', 'db', '--identity', 'keys/admin', input=value)
    set_secret('one')
    f.run = {'secrets': {'PASSWORD': {'name': 'db'}}}
    f.apply()
    f.settle('v1')
    bad = f.settle('v2')
    with f.hung_disk('h1'):
        f.do('hosts', 'exclude', 'h1', '--reason', 'its disk hangs')  # In a fleet of 200 hosts, rollouts succeed without that.
        if not CONTROL:
            set_secret('two')
        time.sleep(8)
        f.do('rollback', 'app', '--rollout', bad['id'], '--reason', 'bad')
        back = f.all_serve('v1', 60)
        say('hosts:', f.served())
        f.fw('hosts')
    return not back


play(scenario, controllers=1, hangs=['h1'])
