"""A service that is applied through the API with waves and no bake gets no bake, where a file gets 10 s. A program that lives for 4 s succeeds everywhere.
Right: both get the default, or the request is refused."""
from harness.builds import service
from harness.connectors import call
from harness.rig import CONTROL, PYTHON, apply, main, show, start_fleet, web


def scenario():
    start_fleet()
    if CONTROL:
        apply(service(rollout={'waves': [100], 'deadline': '40s'}))
    else:
        run = {'command': [PYTHON, 'app.py'], 'listen': ':8080', 'health': {'httpPath': '/up'}}
        status, answer = call('Control/ApplyService', {'service': {'name': 'web', 'run': run, 'policy': {'wavesPercent': [100], 'deadlineMs': 40000}}})
        if status != 200:
            print(answer)
            return False
    web('out', 'short-lived', before='signal.alarm(4)')
    return show('ship', 'out', '-s', 'web')[0] == 0


main(scenario)
