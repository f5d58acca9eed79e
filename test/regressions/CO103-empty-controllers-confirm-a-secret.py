"""Controllers with their first identity folders and empty disks, which no relay or store reaches, confirm a new secret. It is lost when the old data is back.
The control starts the relays too."""
import os, shutil

from harness.network import Fleet, play, say
from harness.rig import BINARY, CONTROL, run, until


class Saving(Fleet):
    def start(self, *names):
        if not os.path.exists('first'):
            shutil.copytree('keys', 'first')
        super().start(*names)


def scenario(f):
    f.apply()
    f.settle('v1')
    f.power_off(*f.controllers, *f.stores, *f.relays)
    for c in f.controllers:
        f.snapshot(c), f.wipe(c), os.rename(f'keys/{c}', f'keys/{c}.real'), shutil.copytree(f'first/{c}', f'keys/{c}')
    f.start(*f.controllers, *f.relays * CONTROL)
    until(f.leader, 15)
    f.fw('status')
    code, text = run(BINARY, 'secret', 'set', 'app', 'password', '--identity', 'keys/admin', input='the new one')
    say(f'secret set exits with {code}: {text}')
    f.power_off(*f.controllers, *f.relays)
    for c in f.controllers:
        os.makedirs(f'data/{c}', exist_ok=True), f.go_back(c), shutil.rmtree(f'keys/{c}'), os.rename(f'keys/{c}.real', f'keys/{c}')
    f.start(*f.controllers, *f.stores, *f.relays)
    secrets = f.do('secret', 'list')
    return code == 0 and 'password' not in secrets


play(scenario, kind=Saving)
