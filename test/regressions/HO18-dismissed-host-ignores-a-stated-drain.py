"""A host is taken out of a service with data, and its program hangs at the stop. The manual's remedy, a file that states drain, does nothing there.
Right: the program is killed after the newly stated drain."""
from harness.hosts import QUICK, ask, main, redis_with_a_write, saver, saver_service, small_fleet, try_apply
from harness.rig import CONTROL, fw, must_fw, processes, show, until


def scenario():
    small_fleet()
    saver(0.1, hangs='1')
    redis_with_a_write(saver_service(more=QUICK + 'hosts: {tier: web}\n'))
    pid = int(ask('PID'))
    if not CONTROL:
        must_fw('hosts', 'label', 'h1', '--set', 'tier=spare', '--reason', 'test')
        until(lambda: 'drain' in fw('status')[1], 40)
        show('status')
    if not try_apply(saver_service(', drain: 2s', QUICK + 'hosts: {tier: web}\n')):
        return False
    gone = until(lambda: pid not in processes('store.py'), 45)
    print('The program has ended:', bool(gone))
    show('status')
    return not gone


main(scenario)
