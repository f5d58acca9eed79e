"""A store keeps its file in its home, which is still empty when a switch begins. Its first writes come while the next program starts, and are lost.
The control writes once before the switch.
Right: two programs never write to one home unless the file has chosen that."""
import os, threading

from harness.hosts import HOST, QUICK, counter, main, notes, read, ship, small_fleet
from harness.rig import CONTROL, apply, get, need, until, web_service, with_home, write


def scenario():
    with_home('data')
    small_fleet()
    counter('HOME')
    write('build/app.py', read('build/app.py').replace('time.sleep(1)', f'open("{notes()}/" + version, "a").close(); time.sleep(3)'))
    apply(web_service(QUICK))
    ship('web', '1')
    need(not CONTROL or get(HOST, '/add/first')[0] == 200, 'no write was taken')
    (shipping := threading.Thread(target=lambda: ship('web', '2'))).start()
    need(until(lambda: os.path.exists('notes/2'), 40), 'the second build did not start')
    need(get(HOST, '/add/17', timeout=20)[0] == 200, 'no write was taken')
    shipping.join()
    get(HOST, '/add/18')
    print('served:', served := get(HOST, '/all')[1])
    need('/add/18' in served, 'nothing serves')
    return '/add/17' not in served


main(scenario)
