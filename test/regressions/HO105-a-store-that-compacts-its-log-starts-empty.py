"""A store in ~/.db syncs each write to 000003.log, and moves that into a table when it starts, as LevelDB does. After one restart its home
is no longer recorded, so at a boot without the homes' disk it starts empty. CASE=key: a program makes ~/.db/key at its first start.
Right: the host starts nothing, as in the control, where the folder is ~/db."""
import time

from harness.hosts import HOST, QUICK, disk, main, ship, shut_down_host, small_fleet, start
from harness.rig import CASE, CONTROL, apply, get, must, need, show, until, web, web_service


def scenario():
    homes = disk('h1/identity-homes')
    small_fleet()
    web('build', before=f'''
        os.makedirs(folder := os.environ['HOME'] + {'/db' if CONTROL else '/.db'!r}, exist_ok=True), os.chdir(folder)
        with open('table', 'a') as table, open('000003.log', 'a+') as log:
            log.seek(0), table.write(log.read()), table.flush(), os.fsync(table), log.truncate(0)
        if {CASE == 'key'} and not os.path.exists('key'): open('key', 'w').write(os.urandom(8).hex())''', handle='''
        if self.path == '/key': return self.say(200, open('key').read())
        if self.path == '/all': return self.say(200, open('table').read() + open('000003.log').read())
        if self.path == '/add':
            with open('000003.log', 'a') as log: log.write('order-17 '), log.flush(), os.fsync(log)''')
    apply(web_service(QUICK, ', replace: stop-first'))
    ship('web', '1')
    need(CASE or get(HOST, '/add')[0] == 200, 'no write was taken')
    time.sleep(2)
    ship('web', '2')
    before = get(HOST, f'/{CASE or "all"}')[1]
    shut_down_host()
    must('umount', homes)
    start('h1')
    until(lambda: get(HOST, timeout=1)[0] == 200, 15)
    status, after, _ = get(HOST, f'/{CASE or "all"}')
    print(f'It answered {before!r}, and now {status} {after!r}')
    show('status')
    return status == 200 and after != before


main(scenario)
