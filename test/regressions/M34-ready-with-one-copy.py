"""Ten seconds after one of two stores has died with its disk, a build still counts as ready, and a new rollout of it opens and succeeds with one copy.
It should wait for a second region. CASE=damage: one copy is damaged, and not yet read. CASE=underway: the store is lost after the first wave."""
import glob, signal, time

from harness.rig import CASE, CONTROL, apply, main, must_fw, need, start_fleet, until, web_service, write
from harness.stores import Node, QUICK, all_serve, background, finish, served, ship, status


def scenario():
    hosts = start_fleet()
    store = Node('store-eu-west')
    apply(web_service(QUICK))
    ship('1', megabytes=1)
    chosen = status()['stable_build']
    if CASE == 'damage':  # A build of many files keeps the background check busy for 26 s.
        for i in range(20000):
            write(f'v2/many/{i}', '')
    ship('2')
    copies = lambda: sum(open(path, 'rb').read() == open('v1/bulk', 'rb').read() for path in glob.glob(f'fleet/data/store-*/builds/{chosen}/tree/bulk'))
    need(copies() == 2, 'the copies were not found')
    if CASE == 'underway':
        apply(web_service('rollout: {waves: [33, 100], bake: 40s}'))
        must_fw('ship', '-s', 'web', '--build', chosen, '--detach')
        need(until(lambda: '1' in served(hosts), 30), 'no wave opened')
    if CASE == 'damage' and not CONTROL:
        time.sleep(30)
        open(f'{store.data}/builds/{chosen}/tree/bulk', 'r+b').write(b'rot')
    elif not CONTROL:
        store.stop(signal.SIGKILL).new_disk()
        time.sleep(10)
    if CASE != 'underway':
        finish(background('ship', '-s', 'web', '--build', chosen), 15)
    everywhere = all_serve(hosts, '1', 45 if CASE == 'underway' else 1)
    print('hosts serve', served(hosts), 'and the stores have', copies(), 'good copies')
    return everywhere and copies() < 2


main(scenario)
