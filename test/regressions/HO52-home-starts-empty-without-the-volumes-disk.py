"""The disk of --volumes is not mounted after a reboot. A program that keeps its state in its home serves empty and healthy. When the disk is
back, what it confirmed meanwhile is gone too. Right: it sees its writes, as it did while homes were in --data, or the loss is at least shown."""
import json, time

from harness.hosts import HOST, QUICK, counter, disk, main, ship, shut_down_host, small_fleet, start
from harness.rig import CONTROL, apply, get, must, need, show, until, web_service


def scenario():
    small_fleet('--volumes', disk('mnt'))
    counter('HOME')
    apply(web_service(QUICK, ', replace: stop-first'))
    ship('web', '1')
    confirmed, lost = [], False
    for change in lambda: must('umount', 'mnt'), lambda: disk('mnt'):
        if get(HOST, order := f'/add/{len(confirmed)}')[0] == 200:
            confirmed.append(order)
        need(confirmed, 'no write was taken')
        shut_down_host()
        CONTROL or change()
        start('h1')
        if until(lambda: get(HOST)[0] == 200, 30):
            print('confirmed:', confirmed, 'served:', served := json.loads(get(HOST, '/all')[1]))
            lost |= served != confirmed
        time.sleep(2)
        show('status')
    return lost


main(scenario)
