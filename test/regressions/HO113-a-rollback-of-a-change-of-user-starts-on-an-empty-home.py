"""A store in its home gains a `run.user`. `rollback` then starts the former release on an empty home, which confirms writes. Right: it has the files, or is refused. The control does not roll back.
CASE=log: the store's only file is `orders.log`."""
import time

from harness.hosts import QUICK, add_users, apply_in_background, ledger, main, put, read, ship, small_fleet, words
from harness.rig import CASE, CONTROL, apply, need, show, web, web_service


def scenario():
    add_users('app'), small_fleet()
    name = 'orders.log' if CASE == 'log' and not CONTROL else 'ledger'
    web('build', handle=ledger('HOME').replace('/ledger', '/' + name))
    apply(web_service(QUICK, ', replace: stop-first')), ship('web', '1'), put('one')
    change = apply_in_background(web_service(QUICK, ', replace: stop-first, user: app'))
    need(change.wait(60) == 0, read('apply.log')), time.sleep(12), put('two')
    need(words('after the change') == ['one', 'two'], 'the files did not follow')
    if not CONTROL:
        show('rollback', 'web', '--reason', 'too slow')
    time.sleep(5), show('status', 'web')
    return words('in the end', 5) not in (['one', 'two'], None)


main(scenario)
