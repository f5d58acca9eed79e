"""Two people see a release wait for stage `second`, and approve it some seconds apart. The later order opens the gate of stage `rest`, which nobody meant.
Right: it is refused, as a second approval at one gate is for two minutes. CASE=build has both name the build."""
import json, os

from harness.operations import expect, fleet, history, service, settle, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, show

STAGES = 'stages: [{name: first, hosts: {region: us-east}}, {name: second, hosts: {region: eu-west}, approval: true}, {name: rest, approval: true}]'


def scenario():
    fleet()
    token = json.loads(must_fw('token', 'create', '--role', 'admin', '--json'))['token']
    must_fw('login', 'other', '--token', token, '--identity', os.path.abspath('other'))
    apply(service('A: a')), ship('b1'), apply(service('A: a', STAGES)), ship('b2', '--detach')
    expect('b2 A=a', 'b1 A=a', 'b1 A=a')
    flags = ['--build', history()[0]['release']['build'][:12]] * (CASE == 'build')
    show('approve', 'web', *flags)
    expect('b2 A=a', 'b2 A=a', 'b1 A=a')
    if not CONTROL:
        show('approve', 'web', *flags, '--identity', os.path.abspath('other'))
    settle()
    return tell('at the end')[2] != 'b1 A=a'


main(scenario)
