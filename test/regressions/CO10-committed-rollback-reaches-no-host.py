"""A bare majority loses its stores. A rollback is committed, and a second later a secret is set. No host is then told, although the command says so, and one that crashes starts the bad build again.
Right: hosts follow the committed rollback, or the later order is refused."""
import time

from harness.network import background, play, say
from harness.rig import BINARY, CONTROL, run, until


def set_secret(f, value):
    say('secret set:', *run(BINARY, 'secret', 'set', 'app', 'db', '--identity', 'keys/admin', input=value))


def scenario(f):
    set_secret(f, 'one')
    f.run = {'secrets': {'PASSWORD': {'name': 'db'}}}
    f.apply()
    f.settle('v1'), f.settle('v2')
    f.power_off(f.roles()[2])
    time.sleep(3)
    f.power_off(*f.stores)
    rollback = background(f.fw, 'rollback', 'app', '--reason', 'bad', timeout=40)
    time.sleep(1)
    if not CONTROL:
        background(set_secret, f, 'two')
    back = f.all_serve('v1', 40)
    rollback.join()
    say('hosts:', f.served())
    f.strike('h1', 'program')
    time.sleep(1), until(lambda: f.serves('h1'), 30)
    say('hosts after a crash on h1:', f.served())
    return not back


play(scenario)
