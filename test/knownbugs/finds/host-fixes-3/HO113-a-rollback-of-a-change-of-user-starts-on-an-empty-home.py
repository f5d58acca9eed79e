"""A store in its home gains a `run.user`. The host refuses, and the operator drains it and moves the files as told. `rollback` then starts the former
release on the emptied home, which confirms writes. Right: it has the files, or is refused. The control does not roll back.
CASE=log: the store's only file is `orders.log`, and the change itself goes through."""
from lib import *


def scenario():
    add_users('app'), small_fleet()
    name = 'orders.log' if CASE == 'log' and not CONTROL else 'ledger'
    web('build', handle=ledger('HOME').replace('/ledger', '/' + name))
    apply(web_service(QUICK, ', replace: stop-first')), ship('web', '1'), put('one')
    file = get(HOST, '/file')[1]
    change = apply_in_background(web_service(QUICK, ', replace: stop-first, user: app'))
    if CASE == 'log':
        time.sleep(8), show('history', 'web')
        return words('after the change') != ['one']
    need(until(lambda: 'lose its home' in ' '.join(fw('status', 'web')[1].split()), 30), 'the host did not refuse')
    shut_down_host(), shutil.move(file, 'app-home'), must('chown', '-R', 'app', 'app-home'), start('h1')
    need(change.wait(60) == 0, read('apply.log')), put('two')
    need(words('after the change') == ['one', 'two'], 'the files did not follow')
    if not CONTROL:
        show('rollback', 'web', '--reason', 'too slow')
    time.sleep(5), show('status', 'web')
    return words('in the end', 5) not in (['one', 'two'], None)


main(scenario)
