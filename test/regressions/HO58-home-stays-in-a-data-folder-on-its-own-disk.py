"""A host whose --data is on a disk of its own is upgraded and restarted. A service's home, still empty, stays in --data for good. What the program
then keeps there goes when --data is emptied, and it serves empty and healthy. The control has one disk. Needs RELEASED.
Right: homes are beside --identity, and emptying --data deletes no data."""
import time

from harness.hosts import HOST, QUICK, counter, disk, empty, main, old_apply, old_fleet, ship, shut_down_host, start, upgrade_servers
from harness.rig import CONTROL, RELEASED, get, must, need, show, until, web_service


def scenario():
    if not CONTROL:
        disk('h1/data')
    old_fleet()
    counter('HOME')
    old_apply(web_service(QUICK, ', replace: stop-first'))
    ship('web', '1', cli=RELEASED)
    upgrade_servers()
    shut_down_host()
    start('h1')
    ship('web', '2')
    need(get(HOST, '/add/1')[0] == 200, 'no write was taken')
    print('Its files are in', must('find', 'h1', '-name', 'orders'))
    show('doctor', lines=30)
    shut_down_host()
    empty('h1/data')
    start('h1')
    until(lambda: get(HOST)[0] == 200, 40)
    print('served:', served := get(HOST, '/all')[1])
    time.sleep(2)
    show('status')
    return served == '[]'


main(scenario)
