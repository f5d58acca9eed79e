"""An operator moves a home to a larger disk, and leaves a link in its place. The program keeps its files until --data is emptied, and then starts on an empty home.
Right: it keeps them. The control does not move the home."""
import os, shutil

from harness.operations import ADDRESSES, AGENTS, flag, fleet, ledger, put, service, ship, start, stop, words
from harness.rig import CONTROL, apply, get, main, must_fw, need


def scenario():
    fleet()
    host = AGENTS[0]
    apply(service(run_more=', replace: stop-first')), ship('b1', handle=ledger('HOME')), put('one')
    home = os.path.dirname(get(ADDRESSES[0], '/file')[1])
    stop(host), must_fw('drain', '--data', flag(host, '--data'))
    if not CONTROL:
        os.rename(home, 'larger'), os.symlink(os.path.abspath('larger'), home)
    start(host), put('two')
    need(words('after the move') == ['one', 'two'], 'the home was lost at once')
    stop(host), must_fw('drain', '--data', flag(host, '--data')), shutil.rmtree(flag(host, '--data')), start(host)
    return words('after --data was emptied') == []


main(scenario)
