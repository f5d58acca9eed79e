"""An admin enrolled after the backup, and lost all rights in a restore. An empty controller with the offline copy of its identity, which no relay or store
has reached, accepts that admin's `restore`. Right: it is refused, like every other order of that key."""
import json, os, shutil

from harness.operations import CONTROLLERS, RELAYS, STORES, backup, fleet, lose, order_restore, restore, service, start_empty, stop
from harness.rig import CONTROL, apply, main, must_fw, need, show


def scenario():
    fleet()
    identity = f'fleet/identities/{CONTROLLERS[0]}'
    apply(service()), backup(), shutil.copytree(identity, 'offline')
    token = json.loads(must_fw('token', 'create', '--role', 'admin', '--json'))['token']
    must_fw('login', 'newer', '--token', token, '--identity', os.path.abspath('newer'))
    restore()
    need(show('freeze', 'web', '--reason', 'test', '--identity', 'newer')[0] != 0, 'the admin was not forgotten')
    lose(*CONTROLLERS), stop(*RELAYS, *STORES)
    if not CONTROL:
        shutil.rmtree(identity), shutil.copytree('offline', identity)
    start_empty(CONTROLLERS[0])
    code, text = order_restore('--identity', 'newer')
    print(f'its restore [exit {code}]: {text}')
    return code == 0


main(scenario)
