"""After the backup the file gains a variable and a secret. After a restore and `keep`, applying the file without them exits 0 and changes no host, nor does a build.
Right: the file that was applied last rolls out. CASE=rollback applies again some settings that were rolled back after the backup."""
from harness.operations import backup, expect, fleet, restore, secret, service, settle, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, show


def scenario():
    fleet()
    if CASE == 'rollback':
        apply(service('A: other')), ship('b1'), apply(service('A: wanted'))
        expect('b1 A=wanted')
        backup()
        must_fw('rollback', 'web', '--reason', 'too early'), ship('b2')
    else:
        apply(service('A: wanted')), ship('b1')
        backup()
        secret('one'), apply(service('A: other, PW: {secret: PW}'))
        expect('b1 A=other PW=one')
    if not CONTROL:
        restore(), show('keep', '--thaw')
    print(apply(service('A: wanted'), *['--retry'] * (CASE == 'rollback')))
    settle()
    print(ship('b3'))
    show('status', 'web')
    return tell('after the apply and a build') != ['b3 A=wanted'] * 3


main(scenario)
