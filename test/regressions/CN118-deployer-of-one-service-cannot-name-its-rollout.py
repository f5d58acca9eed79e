"""An operator whose role is limited to a service is refused `watch`, `show`, `pause` and `abort` of that service's rollout by its id,
although `ship --detach` has just said to use it. The control's role is for every service."""
from harness.builds import service, ship
from harness.connectors import operator
from harness.rig import CONTROL, apply, main, must_fw, show, start_fleet


def scenario():
    start_fleet()
    apply(service(rollout={'waves': [30, 100], 'bake': '20s'}))
    me = ('--identity', operator('ann', must_fw('token', 'create', '--role', 'deploy', *([] if CONTROL else ['--service', 'web']))))
    rollout = ship('1', '--detach', *me)['id']
    return [show(command, rollout, *me, lines=2)[0] for command in ('show', 'pause', 'abort', 'watch')] != [0, 0, 0, 3]


main(scenario)
