"""Ann pauses a rollout. Bob then pauses it for a reason of his own. Ann's `resume` ends both without a word, and the build reaches every host.
Right: it is refused, as `thaw` is after two operators' freezes. In the control only Ann pauses."""
from harness.builds import service, serving, ship
from harness.connectors import operator
from harness.rig import CONTROL, apply, fw, main, must_fw, need, show, start_fleet


def scenario():
    hosts = start_fleet()
    ann, bob = (('--identity', operator(name, must_fw('token', 'create', '--role', 'deploy'))) for name in ('ann', 'bob'))
    apply(service(rollout={'waves': [30, 100], 'bake': '3s'}))
    ship('1'), ship('2', '--detach')
    must_fw('pause', 'web', '--reason', 'a look at the graphs', *ann)
    if not CONTROL:
        need(show('pause', 'web', '--reason', 'it damages orders', *bob)[0] == 0, 'the second pause was refused')
    before = must_fw('show', 'web', '--json')
    said = show('resume', 'web', *ann)[1]
    fw('watch', 'web', '--timeout', '20s')
    print('hosts serve', serving(hosts))
    return 'bob' in before and 'bob' not in said and '1' not in serving(hosts)


main(scenario)
