"""A build comes with a file that gives a secret to fewer hosts, the secret is set anew, and the build's rollout in the second stage is aborted.
Right: no host that has had the new value gets the old one again. The control leaves the audience as it was."""
import time

from harness.operations import TWO_STAGES, expect, fleet, secret, served, service, settle, ship, tell
from harness.rig import CONTROL, apply, main, must_fw, need, until


def only_for(regions, bake):
    return service(more=TWO_STAGES, run_more=f', overrides: [{{hosts: {{region: [{regions}]}}, env: {{PW: {{secret: PW}}}}}}]', bake=bake)


def scenario():
    fleet()
    secret('old'), apply(only_for('us-east, eu-west, ap-south', '0s')), ship('b1'), must_fw('approve', 'web'), expect('b1 PW=old')
    narrower = 'us-east, eu-west, ap-south' if CONTROL else 'us-east, eu-west'
    apply(only_for(narrower, '0s'), '--hold'), secret('new'), ship('b2'), settle()
    apply(only_for(narrower, '5m')), must_fw('approve', 'web')
    need(until(lambda: served()[1].startswith('b2'), 60), 'the second stage did not get the build')
    before = tell('before the abort')
    must_fw('abort', 'web', '--reason', 'bad build'), time.sleep(10)
    return any('PW=new' in then and 'PW=old' in now for then, now in zip(before, tell('10 s later'), strict=True))


main(scenario)
