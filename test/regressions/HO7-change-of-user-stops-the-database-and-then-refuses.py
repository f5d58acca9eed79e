"""run.user changes for a store with an absolute run.data. The host stops it, only then refuses to hand the folder over, and restarts the old one; the rollout hangs.
Right: the files are handed over, as the manual says, or the refusal comes before anything stops. CASE=advice: the chown that `status` advises then loses writes."""
import os, re

from harness.hosts import ask, main, program_log, redis_with_a_write, saver, saver_service, serves_without_the_write, ship, small_fleet, try_apply
from harness.rig import CASE, CONTROL, must, need, show, until


def scenario():
    small_fleet()
    saver(0.1)
    service = lambda more='': saver_service(more).replace('data: db', 'data: ' + ('db' if CONTROL else os.path.abspath('srv/db')))
    redis_with_a_write(service())
    first = ask('PID')
    if not try_apply(service(', user: daemon')):
        return False
    if show('watch', 'db', '--revision', '2', '--timeout', '25s', lines=3)[0] == 0:
        return serves_without_the_write()
    status = ' '.join(show('status', 'db')[1].split())
    if CASE != 'advice':
        print('The process was', first, 'and is', now := ask('PID'))
        return now != first
    if not (advice := re.search(r'`(chown [^`]+)`', status)):
        return False
    need(ask('SET order-18 paid') == '+OK', 'the store took no write')
    must(*advice[1].split())
    ship('db', '2')
    program_log('db')
    return until(lambda: ask('GET order-18'), 20) == '$-1'


main(scenario)
