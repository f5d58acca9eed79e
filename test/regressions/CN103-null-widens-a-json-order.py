"""Empty text is refused in Rollback and CreateToken, but null, which jq gives for an unset variable or a missing field, is not. A rollback of
"rollout": null undoes and bars a sound release. CASE=token: "services": null gives a token for every service. CASE=limits: "limits": null removes all caps.
Right: a refusal. The control sends empty text."""
from harness.connectors import call
from harness.operations import fleet, service, settle, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    unset = '' if CONTROL else None
    if CASE == 'token':
        return call('Control/CreateToken', {'key': 'a', 'role': 'ROLE_DEPLOY', 'services': unset})[0] == 200
    if CASE == 'limits':
        must_fw('limits', 'set', '--wan', '200')
        print(call('Control/SetLimits', {'key': 'a', 'limits': unset}))
        return '200' not in show('limits')[1]
    apply(service()), ship('b1'), ship('b2')
    print('status', call('Control/Rollback', {'key': 'a', 'service': 'web', 'rollout': unset, 'reason': 'my job has failed'})[0])
    settle(2)
    return tell('hosts serve') != ['b2'] * 3


main(scenario)
