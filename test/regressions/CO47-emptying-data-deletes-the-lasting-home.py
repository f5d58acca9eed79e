"""A program keeps its file in the home that Fleetwave gives it, which "outlives builds". The host's --data, which is said to be disposable, is emptied. The program then serves without its writes.
Right: the writes are there, or the host refuses to start the program."""
import time

from harness.hosts import HOST, QUICK, counter, empty, main, ship, shut_down_host, small_fleet, start
from harness.rig import CONTROL, apply, get, need, show, until, web_service


def scenario():
    small_fleet()
    counter('HOME')
    apply(web_service(QUICK, ', replace: stop-first'))
    ship('web', '1')
    need(get(HOST, '/add/order-17')[0] == 200, 'no write was taken')
    shut_down_host()
    if not CONTROL:
        empty('h1/data')
    start('h1')
    if not until(lambda: get(HOST)[0] == 200, 30):
        return False
    print('The program has:', found := get(HOST, '/all')[1])
    time.sleep(2)
    show('status')
    return 'order-17' not in found


main(scenario)
