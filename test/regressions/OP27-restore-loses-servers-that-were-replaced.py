"""A store's machine is replaced under its name after the backup. The restore uses an earlier copy of the controllers' folders, and relays and stores come up after it.
The store is then no member, and nothing can ship. Right: "newer servers stay members, once a relay or a store has connected". The control leaves them up."""
import contextlib, shutil, subprocess, time

from harness.operations import (
    CONTROLLERS, RELAYS, STORES, backup, build, enrol, fleet, healthy, lose, monitor, order_restore, service, ship, start, start_empty, stop, tell,
)
from harness.rig import CONTROL, apply, fw, main, need, run, show


def scenario():
    fleet()
    store = STORES[0]
    apply(service()), ship('b1'), backup()
    for name in CONTROLLERS:
        shutil.copytree(f'fleet/identities/{name}', f'safe/{name}')
    lose(store), enrol(store), start(store)
    healthy(store), time.sleep(3), ship('b2'), lose(*CONTROLLERS)
    for name in CONTROLLERS:
        shutil.rmtree(f'fleet/identities/{name}'), shutil.copytree(f'safe/{name}', f'fleet/identities/{name}')
    if not CONTROL:
        stop(*STORES, *RELAYS)
    start_empty(*CONTROLLERS[:2])
    code, text = order_restore()
    need(code == 0, text)
    if not CONTROL:
        time.sleep(8), start(*STORES, *RELAYS)
    time.sleep(20), show('keep', '--thaw'), build('b3')
    with contextlib.suppress(subprocess.TimeoutExpired):
        print(fw('ship', 'b3', '-s', 'web', timeout=40))
    show('status', 'web', lines=24), print(run('tail', '-n4', f'fleet/logs/{store}.log', f'fleet/logs/{STORES[1]}.log')[1])
    show('doctor', lines=30), print(monitor(store))
    return tell('hosts serve') != ['b3'] * 3


main(scenario)
