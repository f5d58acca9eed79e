"""Controllers with their first identity folders and empty disks, which no relay or store reaches in 3 s, found a new fleet with no order given. They confirm orders that are lost when the old data is back.
Right: they confirm nothing until somebody says that the fleet is new."""
import os, shutil

from harness.network import Fleet, play, say
from harness.rig import CONTROL, until, web_service, write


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
    write('service.yaml', web_service())
    confirmed = f.fw('apply', 'service.yaml')[0] == 0
    f.power_off(*f.controllers, *f.relays)
    for c in f.controllers:
        os.makedirs(f'data/{c}', exist_ok=True), f.go_back(c), shutil.rmtree(f'keys/{c}'), os.rename(f'keys/{c}.real', f'keys/{c}')
    f.start(*f.controllers, *f.stores, *f.relays)
    services = [s['service']['name'] for s in f.get('ListServices')['services']]
    say('with the old data back, the services are', services)
    return confirmed and 'web' not in services


play(scenario, kind=Saving)
