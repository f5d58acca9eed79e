"""The API takes a window in a misspelt time zone, which a file may not have. The gate then never opens.
Right: it is refused."""
from harness.builds import serving, ship
from harness.connectors import call
from harness.rig import CONTROL, PYTHON, main, show, start_fleet, until


def scenario():
    hosts = start_fleet()
    stages = [{'name': 'first', 'hosts': {'labels': {'region': {'anyOf': ['us-east']}}}},
              {'name': 'rest', 'window': {'zone': 'America/New_York' if CONTROL else 'America/New York'}}]  # It is open at all times.
    run = {'command': [PYTHON, 'app.py'], 'listen': ':8080', 'health': {'httpPath': '/up'}}
    print(answer := call('Control/ApplyService', {'service': {'name': 'web', 'run': run, 'stages': stages, 'policy': {'wavesPercent': [100], 'bakeMs': 1}}}))
    if answer[0] != 200:
        return False
    ship('1')
    passed = until(lambda: serving(hosts) == ['1'] * 3, 25)
    show('status', 'web', lines=30)
    return not passed


main(scenario)
