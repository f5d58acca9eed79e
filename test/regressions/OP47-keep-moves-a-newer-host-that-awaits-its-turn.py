"""After a restore, a host that enrolled after the backup comes back on record only after its number times 5 ms, although it is connected. Here that is 15 s.
A `keep` within that time takes it out of its stage, and so to an older build. With CASE=rotate, `keys rotate` within that time shuts it out for good.
Right: it stays as it is. The control waits before either."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness.operations import TWO_STAGES, backup, define, enrol, expect, fleet, restore, service, ship, start, token
from harness.rig import CASE, CONTROL, apply, fw, get, main, must_fw, need, show, until

NEW = '127.74.0.50'


def use_up_numbers(count):
    many = token('--role', 'host', '--any-host', '--hosts', str(count))

    def other(i):
        address = f'127.75.{i // 250}.{1 + i % 250}:7400'
        must_fw('agent', '--enrol-only', '--token', many, '--name', f'x{i}', '--region', 'far', '--advertise', address, '--listen', address,
                '--identity', f'/run/x/{i}', '--data', '/run/x/data')
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(other, range(count)))


def scenario():
    fleet(), use_up_numbers(3000)
    apply(service(more='hosts: {region: [us-east, eu-west, ap-south]}\n' + TWO_STAGES)), ship('b1', '--detach')
    need(until(lambda: fw('approve', 'web')[0] == 0 or time.sleep(1), 40), 'b1 did not reach the gate'), expect('b1'), backup()
    define('new', 'agent', NEW, '--name', 'new', '--region', 'us-east', '--advertise', NEW + ':7400', '--bind', NEW, '--trust-programs')
    enrol('new', '--any-host'), start('new')
    need(until(lambda: get(NEW)[1] == 'b1', 40), 'the new host does not serve')
    ship('b2', '--detach'), expect('b2', 'b1', 'b1')
    restore()
    if CONTROL:
        time.sleep(20)
    show('keep', '--thaw')
    if CASE == 'rotate':
        show('keys', 'rotate')
    seen = []
    for _ in range(200):
        if seen[-1:] != [now := get(NEW)[1]]:
            seen.append(now)
        time.sleep(0.2)
    print('the new host has served', seen)
    unknown = show('hosts', 'show', 'new')[0] != 0
    return unknown if CASE == 'rotate' else 'b1' in seen


main(scenario)
