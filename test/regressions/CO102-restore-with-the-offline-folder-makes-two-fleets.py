"""A controller loses its disk while it is cut off from the other controllers, the stores and the relays. It is started with its folder from `fleet create`, and a backup is restored.
That is not refused, although most controllers and every store are silent. Both sides then lead. The control keeps the controller's present identity folder."""
import os, shutil, time

from harness.network import Fleet, play, say
from harness.rig import CONTROL


class Saving(Fleet):
    def start(self, *names):
        if not os.path.exists('first'):
            shutil.copytree('keys', 'first')
        super().start(*names)


def scenario(f):
    f.apply(), f.settle('v1'), f.do('backup', 'fleet.backup')
    leader, other, alone = f.roles()
    f.power_off(alone), f.wipe(alone)
    if not CONTROL:
        shutil.rmtree(f'keys/{alone}'), shutil.copytree(f'first/{alone}', f'keys/{alone}')
    with f.split([alone], [leader, other, *f.stores, *f.relays, *f.hosts]):
        f.start(alone), time.sleep(5)
        if f.fw('restore', alone, '--reason', 'fire', '--accept-data-loss', '--backup', 'fleet.backup')[0] == 0:
            time.sleep(5)
        leaders = [c for c in f.controllers if (f.ask('Describe', at=c) or {}).get('isLeader')]
    say('these lead:', leaders)
    return len(leaders) > 1


play(scenario, kind=Saving)
