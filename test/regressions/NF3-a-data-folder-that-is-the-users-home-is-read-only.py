"""`run.data` is the home of the `run.user`, as with `user: redis` and `data: /var/lib/redis`. The rollout succeeds, and every write fails,
since that home is made read-only. Right: a program can write to its data folder, as in 0.4.0. The control has the folder within that home."""
import os

from harness.operations import ADDRESSES, ONE_HOST, add_user, fleet, ledger, service, ship
from harness.rig import CONTROL, apply, get, main, must, show


def scenario():
    add_user('app'), fleet()
    folder = os.path.abspath('app-home/db' if CONTROL else 'app-home')
    os.makedirs(folder, exist_ok=True), must('chown', 'app', folder)
    apply(service(run_more=f', user: app, replace: stop-first, data: {folder}', more=ONE_HOST)), ship('b1', handle=ledger('DATA'))
    answer = get(ADDRESSES[0], '/put/one')[1]
    show('logs', 'program', 'web', 'us-east-1', lines=3)
    return answer != 'saved'


main(scenario)
