"""A secret that is newer than the backup has reached the first stage, and waits for an approval. After a restore the operator runs `keep --thaw`, sets the secret again as that advises,
and approves. The release with the lost version goes to the next stage, whose hosts cannot get it, and blocks the service until its deadline.
Right: the secret arrives, or the approval is refused. The control takes the backup after the secret was set. With CASE=two there are no stages, but two lost secrets and a host with an empty --data."""
import time

from harness.operations import (
    AGENTS, TWO_STAGES, backup, ever, expect, fleet, idle, lose, restore, secret, served, service, settle, ship, shut_down, start, tell,
)
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, until


def scenario():
    two = CASE == 'two'
    fleet(), secret('p1'), secret('a1', name='A'), apply(service(env='A: {secret: A}, PW: {secret: PW}', more='' if two else TWO_STAGES)), ship('b1')
    if not two:
        must_fw('approve', 'web'), expect('b1 A=a1 PW=p1')
    backup(), secret('p2'), need(ever('PW=p2', 60), 'the secret does not go out'), settle(2)
    if two:
        secret('a2', name='A'), expect('b1 A=a2 PW=p2')
    if CONTROL:
        backup()
    restore(), show('keep', '--thaw')
    if two:
        shut_down(AGENTS[0]), lose(AGENTS[0]), start(AGENTS[0]), time.sleep(5), secret('p2')
        until(lambda: not idle(), 15), secret('a2', name='A')
    else:
        secret('p2'), settle(12)
        if show('approve', 'web')[0] != 0:
            return False
    arrived = until(lambda: served() == [f'b1 A=a{1 + two} PW=p2'] * 3, 60)
    tell('a minute later'), show('status', 'web', lines=30)
    return not arrived


main(scenario)
