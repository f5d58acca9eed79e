"""A store under `run.user` syncs its writes to ~/.store/ledger. Its host is upgraded from the last release or, with CASE=data, has its --data emptied.
Before the next write the file names another user. The program starts on an empty home, and the rollout succeeds.
Right: the change is refused, as in the control, where a client writes once more first."""
import time

from harness.hosts import (
    QUICK, add_users, apply_in_background, data_folder, empty, ledger, main, put, released_host, ship, shut_down_host, small_fleet, start, stop, words,
)
from harness.rig import CASE, CONTROL, apply, need, show, web, web_service


def scenario():
    add_users('app', 'other')
    small_fleet() if CASE else released_host()
    web('build', before='os.makedirs(os.environ["HOME"] + "/.store", exist_ok=True)', handle=ledger('HOME').replace('/ledger', '/.store/ledger'))
    apply(web_service(QUICK, ', replace: stop-first, user: app')), ship('web', '1'), put('one')
    shut_down_host() if CASE else stop('h1')
    if CASE:
        empty(data_folder())
    time.sleep(1), start('h1'), time.sleep(8)
    need(words('before the change') == ['one'], 'the store is not back')
    if CONTROL:
        ship('web', '2'), put('two')
    apply_in_background(web_service(QUICK, ', replace: stop-first, user: other')), time.sleep(15), show('status', 'web'), show('history', 'web')
    need((found := words('after the change')) is not None, 'the program does not serve')
    return 'one' not in found


main(scenario)
