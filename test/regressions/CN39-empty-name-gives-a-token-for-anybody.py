"""`token create --role admin --name ""` drops the name, so the token enrols any number of admins. CASE=ttl: `--ttl 0s` gives a token that lasts an hour.
Right: both are refused, as `--hosts 0` is."""
import time

from harness.rig import CASE, CONTROL, fw, main, start_fleet


def scenario():
    start_fleet()
    code, token = fw('token', 'create', '--role', 'admin', *(['--ttl', '1ms' if CONTROL else '0s'] if CASE else ['--name', 'first' if CONTROL else '']))
    if code:
        print(token)
        return False
    time.sleep(2)
    print(*(answers := [fw('login', name, '--token', token, '--identity', name) for name in ('first', 'second')]), sep='\n')
    return answers[1][0] == 0


main(scenario)
