"""An admin with a key file makes a token, and is then retired. The token still enrols an admin, even under the retired name. An admin
who signs in loses such tokens with the role. CASE=revoke. The control also runs `token revoke`, which ends every token of the fleet."""
from harness.connectors import operator
from harness.rig import CASE, CONTROL, fw, main, must_fw, need, show, start_fleet


def scenario():
    start_fleet()
    ann = operator('ann', must_fw('token', 'create', '--role', 'admin', '--name', 'ann'))
    token = must_fw('token', 'create', '--role', 'admin', '--name', 'ann', '--ttl', '720h', '--identity', ann)
    need(show('hosts', CASE or 'retire', 'ann', '--reason', 'has left the company')[0] == 0, 'ann was not removed')
    if CONTROL:
        must_fw('token', 'revoke')
    print(*fw('login', 'ann', '--token', token, '--identity', 'again'))
    return show('limits', 'set', '--wan', '1', '--identity', 'again')[0] == 0


main(scenario)
