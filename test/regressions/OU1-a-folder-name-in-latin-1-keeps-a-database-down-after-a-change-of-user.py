"""A program has made a folder whose name is not UTF-8, as unpacking an old archive does. `run.user` is then changed. The host stops the program,
and can start neither the new release nor the old one, for good. `status` blames a supervisor that does not answer.
With CASE=restore nothing changes in the file: root copies the data back from a backup while the host is drained, as STORAGE.md says.
Right: the files are handed over, and the program serves. The control gives the folder a name in UTF-8."""
import os
import time

from harness.operations import ADDRESSES, ON_DB, ONE_HOST, add_user, fleet, ledger, put, service, ship
from harness.rig import CASE, CONTROL, apply, get, main, must, must_fw, need, show, until

NAME = 'café'.encode('utf-8' if CONTROL else 'latin-1')


def scenario():
    fleet(), add_user('keeper')
    apply(service(more=ONE_HOST, run_more=ON_DB))
    ship('b1', handle=ledger('DATA') + f'''
        if self.path == "/unpack": os.mkdir(os.environb[b"DATA"] + b"/" + {NAME!r}); return self.say(200, "made")
        if self.path == "/user": return self.say(200, os.environ["USER"])
    ''')
    put('one')
    need(get(ADDRESSES[0], '/unpack')[1] == 'made', 'the folder was not made')
    if CASE == 'restore':
        folder = os.path.dirname(get(ADDRESSES[0], '/file')[1])
        must_fw('hosts', 'drain', 'us-east-1', '-m', 'to restore its files', '--allow-stop', '--wait')
        os.rename(folder, 'saved'), must('cp', '-r', 'saved', folder)
        must_fw('hosts', 'undrain', 'us-east-1')
    else:
        apply(service(more=ONE_HOST, run_more=ON_DB + ', user: keeper'))
        time.sleep(6)
    serves = until(lambda: get(ADDRESSES[0], '/all')[1] == 'one', 100, every=1)
    print('it serves as', get(ADDRESSES[0], '/user')[1] if serves else 'nobody')
    show('status', 'web', lines=30)
    return not serves


main(scenario)
