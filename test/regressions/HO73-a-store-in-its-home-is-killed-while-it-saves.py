"""A store has files in its home, so the host stops it first. It needs 35 s to save, no drain is stated, and it is killed after 30 s.
The control keeps the same files in run.data.
Right: what a program keeps in its home is safe too, and no timer ends the wait for the first program."""
from harness.hosts import ask, main, read, saver, saver_service, serves_without_the_write, ship, small_fleet
from harness.rig import CONTROL, apply, need, with_home, write


def scenario():
    with_home('data')
    small_fleet()
    saver(35)
    if not CONTROL:
        write('build/store.py', read('build/store.py').replace("'DATA'", "'HOME'").replace('class H', "open(path + '.format', 'w').write('1')\nclass H"))
    apply(saver_service() if CONTROL else saver_service().replace(', data: db, replace: stop-first', ''))
    ship('db', '1')
    need(ask('SET order-17 paid') == '+OK', 'no write was taken')
    ship('db', '2')
    return serves_without_the_write()


main(scenario)
