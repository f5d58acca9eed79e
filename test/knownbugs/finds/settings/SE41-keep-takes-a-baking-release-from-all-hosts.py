"""The controllers are lost while all hosts bake a new secret of one service, and the first build of another. A plain `keep` sends the first back to the old secret, stops
the second, and leaves no record of either rollout. Right: it adopts what hosts run, or is refused and has the operator choose."""
from lib import *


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
    show('history')
    return (tell('web'), tell('db', 8081)) != (['b1 PW=new'] * 3, ['d1'] * 3)


main(scenario)
