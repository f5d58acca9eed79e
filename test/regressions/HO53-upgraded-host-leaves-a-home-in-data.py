"""A host is upgraded while a program runs that keeps its state in its home. The home stays in --data, unrecorded, also through a later
rollout. After --data is emptied the program serves empty and healthy. The control restarts the host first. Needs RELEASED.
Right: what a program keeps in its home outlives --data."""
import time

from harness.hosts import HOST, QUICK, counter, empty, main, old_apply, old_fleet, ship, shut_down_host, start, stop, upgrade_servers
from harness.rig import CONTROL, RELEASED, get, must, need, show, until, web_service


def scenario():
    old_fleet()
    counter('HOME')
    old_apply(web_service(QUICK, ', replace: stop-first'))
    ship('web', '1', cli=RELEASED)
    upgrade_servers()
    shut_down_host() if CONTROL else stop('h1')
    start('h1')
    ship('web', '2')
    need(get(HOST, '/add/1')[0] == 200, 'no write was taken')
    print('Its files are in', must('find', 'h1', '-name', 'orders'))
    shut_down_host()
    empty('h1/data')
    start('h1')
    until(lambda: get(HOST)[0] == 200, 40)
    print('served:', served := get(HOST, '/all')[1])
    time.sleep(2)
    show('status')
    return served == '[]'


main(scenario)
