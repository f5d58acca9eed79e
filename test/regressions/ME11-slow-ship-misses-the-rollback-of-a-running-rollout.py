"""A `ship` is uploading while a sound build bakes. `rollback`, meant to stop the ship, ends and bars the sound build, and the unwanted one
then goes out. In the control the sound build has succeeded, and the ship is refused."""
import os, signal, subprocess, time

from harness.operations import STORES, build, ever, expect, fleet, served, service, ship
from harness.rig import BINARY, CONTROL, apply, main, need, run, show


def stored():
    return int(run('du', '-sk', *(f'fleet/data/{store}' for store in STORES), '-c')[1].split()[-2])


def scenario():
    fleet()
    apply(service()), ship('b0'), apply(service(bake='0s' if CONTROL else '5m'))
    ship('b1', '--detach'), expect('b1', ended=CONTROL)
    with open(build('unwanted') + '/assets', 'wb') as assets:
        assets.write(os.urandom(150 << 20))
    before = stored()
    slow = subprocess.Popen([BINARY, 'ship', 'unwanted', '-s', 'web', '--detach'])
    while stored() < before + 4096 and slow.poll() is None:
        time.sleep(0.002)
    slow.send_signal(signal.SIGSTOP)
    time.sleep(2)
    need('unwanted' not in served(), 'the upload was too quick')
    code, _ = show('rollback', 'web', '--reason', 'stop that ship')
    slow.send_signal(signal.SIGCONT)
    print('the ship exits with', slow.wait())
    return code == 0 and ever('unwanted', 12)


main(scenario)
