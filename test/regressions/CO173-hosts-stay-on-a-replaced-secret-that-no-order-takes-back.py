"""A first wave has a wrong password, and is aborted. The operator sets another value, which is wrong too, and runs `rollback --secret`.
That says that hosts are returning to version 1, but the first wave goes to version 2, and stays there: a further `rollback --secret` is refused.
CASE=frozen leaves the service frozen.
Right: every host has version 1. The control sets no third value."""
import time

from harness.operations import fleet, history, secret, served, service, ship, tell
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, until


def file(bake):
    return service('PW: {secret: PW}', bake=bake).replace('[100]', '[30, 100]')


def scenario():
    fleet(), secret('good'), apply(file('0s')), ship('b1'), apply(file('5m'))
    must_fw('freeze', 'web', '--reason', 'hotfix'), secret('wrong')
    need(until(lambda: 'b1 PW=wrong' in served(), 60), 'no host has the new value')
    time.sleep(3), must_fw('abort', history()[0]['id'], '--reason', 'errors'), time.sleep(3)
    if not CONTROL:
        secret('typo')
    if not CONTROL and CASE != 'frozen':
        must_fw('thaw', 'web')
    if not CONTROL:
        need(until(lambda: 'b1 PW=typo' in served(), 60), 'no host has the third value')
    show('rollback', 'web', '--secret', 'PW'), time.sleep(15), tell('15 s later')
    show('status', 'web', lines=22), show('rollback', 'web', '--secret', 'PW'), time.sleep(5)
    return tell('in the end') != ['b1 PW=good'] * 3


main(scenario)
