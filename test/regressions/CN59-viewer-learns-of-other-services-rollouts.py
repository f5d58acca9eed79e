"""GetRollout searches every service. Four characters tell a viewer of one service that a rollout exists, and the name of its service.
Right: the answer is the same as for an id that does not exist, as it is for builds and commits."""
import json

from harness.builds import service, ship
from harness.connectors import call, operator
from harness.rig import CONTROL, apply, main, must_fw, start_fleet


def scenario():
    start_fleet()
    apply(service(name='unannounced-product'))
    rollout = ship('1', name='unannounced-product')
    viewer = operator('viewer', must_fw('token', 'create', '--role', 'view', '--service', 'blog'))
    request = ('Control/GetBuild', {'build': rollout['release']['build'][:4]}) if CONTROL else ('Control/GetRollout', {'rollout': rollout['id'][:4]})
    print(answer := call(*request, viewer))
    return 'unannounced-product' in json.dumps(answer)


main(scenario)
