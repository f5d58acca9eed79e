"""The homes are copied to a disk of their own, which is mounted over them. At a later boot it is not mounted, and the store starts on the
old copy. Right: the host starts nothing, as with run.data, which the control uses."""
import glob, os

from harness.hosts import ask, disk, main, read, saver, saver_service, ship, shut_down_host, small_fleet, start
from harness.rig import CONTROL, apply, must, need, show, until, write


def reboot(meanwhile):
    shut_down_host()
    meanwhile()
    start('h1')
    return until(lambda: ask('PID'), 20)


def scenario():
    small_fleet()
    saver(0)
    folder = 'h1/data-volumes' if CONTROL else 'h1/identity-homes'
    if not CONTROL:
        write('build/store.py', read('build/store.py').replace("'DATA'", "'HOME'"))
    apply(saver_service() if CONTROL else saver_service().replace(', data: db', ''))
    ship('db', '1')
    need(ask('SET order-17 open') == '+OK', 'no write was taken')
    def move():
        must('cp', '-a', folder, 'disk'), disk(folder)
        for record in glob.glob('h1/identity/users/*.home') + glob.glob('h1/identity/volumes/db/*'):
            os.remove(record)
    need(reboot(move), 'it did not start on the new disk')
    need(ask('SET order-17 paid') == '+OK', 'no write was taken')
    reboot(lambda: must('umount', folder))
    print('order-17 is', answer := ask('GET order-17'))
    show('status')
    return answer not in (None, 'paid')


main(scenario)
