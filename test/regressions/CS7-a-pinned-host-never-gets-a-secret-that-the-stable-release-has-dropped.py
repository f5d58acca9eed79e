"""A host is pinned, and a later file takes the service's secret out, as the manual advises for a value that only new code can use. The secret is then set again, since the old value is
being revoked. That is confirmed, but the pinned host keeps the old value for good, and `status` says nothing. Right: it gets the new version, or the command says that it does not.
In CASE=stage only a later stage still has the secret. It gets the new version, but `rollback --secret` then says that the service runs with no such secret.
CONTROL=1 leaves the secret in the file.
"""
from harness.operations import AGENTS, TWO_STAGES, expect, fleet, secret, served, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, show, until

STAGED = CASE == 'stage'


def scenario():
    more = 'hosts: {}\n' + TWO_STAGES * STAGED
    fleet(), secret('old'), apply(service('PW: {secret: PW}', more)), ship('b1')
    if STAGED:
        must_fw('approve', 'web')
    expect('b1 PW=old')
    if not STAGED:
        must_fw('pin', 'web', AGENTS[2], '-m', 'a long job')
    apply(service('A: "1"' + ', PW: {secret: PW}' * CONTROL, more))
    newer = 'b1 A=1' + ' PW=old' * CONTROL
    expect(newer, 'b1 PW=old' if STAGED else newer, 'b1 PW=old')
    print(said := secret('new'))
    arrived = until(lambda: served()[2] == 'b1 PW=new', 45)
    tell('after the new version'), show('status', 'web', lines=30)
    if not STAGED:
        return not arrived and AGENTS[2] not in said
    expect(newer.replace('old', 'new'), 'b1 PW=new', 'b1 PW=new')
    show('rollback', 'web', '--secret', 'PW', '-m', 'it is wrong')
    return not until(lambda: served()[2] == 'b1 PW=old', 30)


main(scenario)
