"""A store has drain: 5m, and takes 8 s to save. A file with drain: 1s is rolled back (CASE=held: it is only held). The host then leaves the service,
and the store is killed after 1 s.
Right: settings that are withdrawn or held have no effect. The control has no second file."""
import time

from harness.hosts import QUICK, ask, main, saver, saver_service, ship, small_fleet
from harness.rig import CASE, CONTROL, apply, fw, must_fw, need, processes, show, until


def scenario():
    small_fleet()
    saver(8)
    file = lambda drain: saver_service(f', drain: {drain}', QUICK + 'hosts: {tier: web}\n')
    apply(file('5m'))
    ship('db', '1')
    if CONTROL:
        pass
    elif CASE:
        apply(file('1s'), '--hold')
    else:
        apply(file('1s'))
        must_fw('watch', 'db', '--revision', '2')
        pid = ask('PID')
        need(show('rollback', 'db', '--reason', 'a slip')[0] == 0, 'no rollback')
        need(until(lambda: ask('PID') not in (None, pid), 60), 'the host did not go back')
    time.sleep(3)
    need(ask('SET order-17 paid') == '+OK', 'the store took no write')
    pid = int(ask('PID'))
    must_fw('hosts', 'label', 'h1', '--set', 'tier=spare', '--reason', 'repairs')
    need(until(lambda: pid not in processes('store.py'), 40), 'the store did not end')
    fw('hosts', 'label', 'h1', '--set', 'tier=web', '--reason', 'repaired')
    answer = until(lambda: ask('GET order-17'), 40)
    need(answer, 'nothing serves')
    print('GET order-17:', answer)
    show('logs', 'program', 'db', 'h1', lines=6)
    return answer != 'paid'


main(scenario)
