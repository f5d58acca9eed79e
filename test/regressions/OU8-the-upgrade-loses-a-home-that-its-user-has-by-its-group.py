"""Under 0.4.0 ($RELEASED), a program with a `run.user` keeps its files in that user's home, which is root:USER with the mode 0770, as packages make it.
The upgrade does not see those files. At the first ship the program starts on a new, empty home, serves and succeeds, and nothing says so.
With CASE=inner the home is root's with the mode 0755, and the user owns the folder in it that has the files.
Right: a home with the service's files becomes data, and stays where it is. In the control the user owns the home."""
import time

from harness.operations import ONE_HOST, add_user, findings, ledger, put, released_fleet, service, ship, start, stop, upgrade_agents, upgrade_in_turn, words
from harness.rig import CASE, CONTROL, apply, main, must, need, show

HOST = 'us-east-1'
PROGRAM = ledger('HOME').replace('"/ledger"', '"/db/ledger"; os.makedirs(os.path.dirname(file), exist_ok=True)')


def scenario():
    add_user('keeper')
    must('install', '-d', '-o', 'keeper', 'keeper-home/db')
    if not CONTROL:
        must('chown', 'root:keeper', 'keeper-home'), must('chmod', '755' if CASE == 'inner' else '770', 'keeper-home')
    released_fleet()
    apply(service(more=ONE_HOST, run_more=', user: keeper, replace: stop-first'))
    ship('b1', handle=PROGRAM), put('one'), ship('b2', handle=PROGRAM)
    need(words('under 0.4.0') == ['one'], 'the last release does not keep the files')
    upgrade_in_turn(), upgrade_agents()
    stop(HOST), start(HOST), time.sleep(8)  # the new package
    ship('b3', handle=PROGRAM)
    found = words('after the upgrade and a ship')
    show('status', 'web'), print('doctor finds', findings())
    return found is not None and found != ['one']


main(scenario)
