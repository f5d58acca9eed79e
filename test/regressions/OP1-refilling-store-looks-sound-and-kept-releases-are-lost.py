"""The stores' disks are replaced one at a time. The operator goes on only when /healthz and `doctor` are content, which they are while a store is
still nearly empty. Kept releases are lost, and nothing says so. CASE=retire: each store is replaced by a new one, and `hosts retire` drops the last copy.
Right: the tools object until the store has every build. The control waits for the store's own count of lacking builds."""
import os, time

from harness.operations import REGIONS, STORES, build, define, enrol, findings, fleet, history, lose, monitor, served, service, ship, start, stop
from harness.rig import CASE, CONTROL, apply, main, must_fw, need, show, until


def is_full(store):
    return 'fleetwave_store_builds{state="whole"} 5' in monitor(store, '/metrics')[1]


def await_sound(store):
    need(until(lambda: monitor(store)[0], 30), f'{store} did not start')
    time.sleep(3)
    need(until(lambda: monitor(store)[0] == 200 and not findings() and (not CONTROL or is_full(store)) or time.sleep(1), 150), f'{store} is never sound')
    print(f'{store}: /healthz and doctor are content, and it has every build: {is_full(store)}')


def scenario():
    fleet()
    apply(service())
    for i in range(5):
        open(build(f'b{i}') + '/bulk', 'wb').write(os.urandom(8 << 20))
        ship(f'b{i}')
    oldest = history()[-1]['id']
    must_fw('limits', 'set', '--wan', '8')  # A build then takes as long as one of 10 GB at 10 Gbit/s.
    for i, store in enumerate(STORES):
        if CASE == 'retire':
            new, address = f'new-{i}', f'127.74.1.{i + 1}'
            define(new, 'store', address, '--name', new, '--region', REGIONS[i], '--advertise', f'{address}:7400')
            stop(store)
            if show('hosts', 'retire', store, '--reason', 'replaced')[0]:
                return False
            enrol(new), start(new), await_sound(new)
        else:
            lose(store), start(store), await_sound(store)
    must_fw('limits', 'set', '--wan', '0'), time.sleep(15)
    print('doctor warns of', findings())
    show('history', 'web', lines=1), show('rollback', 'web', '--to', oldest, '--reason', 'bad')
    return not until(lambda: served() == ['b0'] * 3, 15)


main(scenario)
