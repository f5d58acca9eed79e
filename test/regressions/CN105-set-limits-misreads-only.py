"""SetLimits does not check `only`. A cap for a link that `only` does not name is stored beside the link's present cap, so the link has two.
CASE=unknown: a misspelt name is confirmed, and nothing changes. Right: a refusal, or one cap for each link. The control names the cap rightly."""
from harness.connectors import call
from harness.operations import fleet
from harness.rig import CASE, CONTROL, main, must_fw, show


def scenario():
    fleet()
    must_fw('limits', 'set', '--host', '100', '--link', 'us-east,eu-west=50')
    if CASE == 'unknown':
        status, _ = call('Control/SetLimits', {'key': 'a', 'limits': {'only': ['host' if CONTROL else 'hostMbit'], 'hostMbit': 0}})
        return status == 200 and '100' in show('limits')[1]
    link = {'regionA': 'us-east', 'regionB': 'eu-west', 'mbit': 5}
    print(call('Control/SetLimits', {'key': 'a', 'limits': {'only': ['us-east,eu-west' if CONTROL else 'wan'], 'wanOverrides': [link]}}))
    return show('limits')[1].count('us-east and eu-west') > 1


main(scenario)
