"""Two services' names hash to one block of ids. After --data is emptied the other one gets that block, and can read the first one's database.
Right: ids that own files never pass to another service. CASE=refused: the database came second, so its own ids change, and it no longer starts."""
import hashlib, os, time

from harness.hosts import HOST, QUICK, ask, empty, main, redis_service, redis_with_a_write, ship, shut_down_host, small_fleet, start
from harness.rig import CASE, CONTROL, apply, get, must_fw, need, show, until, web, web_service

block = lambda name: int.from_bytes(hashlib.sha256(name.encode()).digest()[:4], 'big') % 2200
OTHER = next(name for name in (f'web-{i}' for i in range(99999)) if (block(name) == block('db')) != CONTROL)


def scenario():
    small_fleet()
    data = os.path.abspath('srv/db')
    web('build', handle=f'''
        if self.path == "/read": return self.say(200, subprocess.getoutput("cat {data}/appendonlydir/*.aof"))''')
    other = web_service(QUICK).replace('name: web', 'name: ' + OTHER)
    if CASE == 'refused':
        apply(other)
        ship(OTHER, '1')
        redis_with_a_write(redis_service(data))
        must_fw('delete', OTHER, '--reason', 'test')
    else:
        redis_with_a_write(redis_service(data) + 'hosts: {tier: web}\n')
        apply(other)
        ship(OTHER, '1')
        need('order-17' not in get(HOST, '/read')[1], 'the files were open from the start')
        must_fw('hosts', 'label', 'h1', '--set', 'tier=spare', '--reason', 'test')
    time.sleep(4)
    shut_down_host()
    empty('h1/data')
    start('h1')
    if CASE == 'refused':
        answer = until(lambda: ask('GET order-17'), 20)
        show('status')
        return answer != 'paid'
    until(lambda: get(HOST)[0] == 200, 30)
    print(OTHER, 'reads:', found := get(HOST, '/read')[1].split())
    return 'order-17' in found


main(scenario)
