"""An admin's key makes a token for an admin, and is then revoked as the runbook says. The token still makes an admin afterwards.
Right: it ends with its maker's key, as one ends with its maker's session. The control also runs `token revoke`."""
from harness.operations import fleet, operator, service, token
from harness.rig import CONTROL, apply, fw, main, must_fw, show


def scenario():
    fleet(), apply(service())
    spare = token('--role', 'admin', '--ttl', '720h', *operator('bob'))
    show('hosts', 'revoke', 'bob', '--reason', 'the key was stolen')
    if CONTROL:
        must_fw('token', 'revoke')
    print(fw('login', 'eve', '--token', spare, '--identity', 'keys/eve'))
    return show('freeze', 'web', '--reason', 'test', '--identity', 'keys/eve')[0] == 0


main(scenario)
