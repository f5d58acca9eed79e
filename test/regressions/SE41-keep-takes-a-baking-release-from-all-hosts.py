"""The controllers are lost while all hosts bake a new secret of one service, and the first build of another. A plain `keep` left no record of either rollout,
and thawed both services. Right: it ends both rollouts on record, and leaves the services frozen."""
import time

from harness.operations import backup, expect, fleet, restore, secret, service, ship, tell
from harness.rig import CONTROL, apply, main, show


def scenario():
    fleet()
    bake = '0s' if CONTROL else '5m'
    secret('old'), apply(service('PW: {secret: PW}')), ship('b1')
    apply(service('PW: {secret: PW}', bake=bake)), apply(service(name='db', port=8081, bake=bake))
    backup()
    secret('new'), ship('d1', '--detach', name='db')
    expect('d1', port=8081, ended=False), expect('b1 PW=new', ended=CONTROL)
    restore(), show('keep', '--thaw')
    time.sleep(8)
    if CONTROL:
        return (tell('web'), tell('db', 8081)) != (['b1 PW=new'] * 3, ['d1'] * 3)
    ended = all('restore has interrupted it' in show('history', name, '--json')[1] and 'frozen' in show('status', name)[1].lower() for name in ('web', 'db'))
    return not ended or tell('web') != ['b1 PW=old'] * 3


main(scenario)
