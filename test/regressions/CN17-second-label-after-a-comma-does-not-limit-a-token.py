"""`token create --label tier=web,region=us-east` takes "region=us-east" for a second tier, so the token enrols hosts in any region. `agent --label` and `hosts label --set` read that form as two labels.
Right: both labels limit the token, or the flag is refused."""
from harness.rig import CONTROL, fw, main, show, start_fleet


def scenario():
    start_fleet()
    labels = ['--label', 'tier=web', '--label', 'region=us-east'] if CONTROL else ['--label', 'tier=web,region=us-east']
    code, token = fw('token', 'create', '--role', 'host', *labels)
    if code:
        print(token)
        return False
    print(fw('agent', '--enrol-only', '--identity', 'new-host', '--data', 'new-data', '--token', token, '--name', 'elsewhere',
             '--region', 'eu-west', '--label', 'tier=web', '--advertise', '127.74.0.99:7400', '--listen', '127.74.0.99:7400'))
    return show('hosts', 'show', 'elsewhere')[0] == 0


main(scenario)
