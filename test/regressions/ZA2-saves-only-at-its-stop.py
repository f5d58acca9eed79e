"""A store saves to its home only as it stops. With CASE=data its file says so. Right: the write is kept or, without that key, its loss is reported."""

import time

from harness.hosts import ask, main, read, saver, saver_service, serves_without_the_write, ship, small_fleet
from harness.rig import CASE, apply, fw, need, write


def scenario():
    small_fleet()
    saver(1)
    write('build/store.py', read('build/store.py').replace("'DATA'", "'HOME'"))
    apply(saver_service().replace(', data: db, replace: stop-first', ', home: data, replace: stop-first' if CASE == 'data' else ''))
    ship('db', '1')
    need(ask('SET order-17 paid') == '+OK', 'no write was taken')
    ship('db', '2')
    time.sleep(4)
    return serves_without_the_write() and (CASE == 'data' or 'failed as it stopped' not in fw('status')[1])


main(scenario)
