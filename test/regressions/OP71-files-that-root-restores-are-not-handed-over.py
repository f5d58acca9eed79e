"""An operator drains a host, and restores a backup of `run.data` by putting its files at the same path, as root. The program cannot write to them, and counts as healthy.
Right: they are handed over, or the host says why not. CASE=home restores a home. The control restores the folder itself too."""
import os

from harness.operations import ADDRESSES, AGENTS, ON_DB, findings, fleet, lacks, ledger, put, service, ship, shut_down, start
from harness.rig import CASE, CONTROL, apply, get, main, must, need, with_home


def scenario():
    if CASE == 'home':
        with_home('data')
    fleet(), apply(service(run_more=ON_DB)), ship('b1', handle=ledger('HOME' if CASE == 'home' else 'DATA')), put('one')
    file = get(ADDRESSES[0], '/file')[1]
    must('cp', file, 'saved'), must('cp', '-p', file, 'owner'), shut_down(AGENTS[0]), os.remove(file)
    if CONTROL:
        os.rmdir(os.path.dirname(file)), os.mkdir(os.path.dirname(file))
    must('cp', 'saved', file)
    if CONTROL and CASE == 'home':
        must('chown', '--reference', 'owner', file)
    start(AGENTS[0]), need(not lacks('one', 'restored'), 'the backup is not read')
    answer = get(ADDRESSES[0], '/put/two')[:2]
    print('a write gets', answer, 'and doctor finds', findings())
    return answer[0] != 200


main(scenario)
