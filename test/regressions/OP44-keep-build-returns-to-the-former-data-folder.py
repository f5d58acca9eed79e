"""After the backup, a service moves to another `run.data`. After the restore, `keep --build` with the very build that hosts run exits with 0, and restarts
it on the former folder. Right: it keeps the hosts' folder, or is refused. CASE=recorded uses --recorded. The control is a plain `keep`."""
import time

from harness.operations import backup, fleet, history, ledger, put, restore, service, settle, ship, words
from harness.rig import CASE, CONTROL, apply, main, need, show


def scenario():
    fleet()
    apply(service(run_more=', data: db, replace: stop-first')), ship('b1', handle=ledger('DATA')), put('old'), backup()
    apply(service(run_more=', data: db2, replace: stop-first')), settle(), put('new')
    need(words('before the restore') == ['new'], 'the folder did not change')
    running = history()[0]['release']['build']
    restore()
    show('keep', 'web', '--thaw', *([] if CONTROL else ['--recorded'] if CASE == 'recorded' else ['--build', running]))
    time.sleep(15)
    return words('after keep') != ['new']


main(scenario)
