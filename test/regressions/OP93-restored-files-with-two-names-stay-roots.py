"""Root restores a backup of `run.data` in which a file has two names, as a store's checkpoint makes them. The file is not handed over, so the program cannot write to it, and counts as healthy.
Right: it is handed over, or the host says why not. The control's backup has two separate files."""
import os

from harness.operations import ADDRESSES, AGENTS, ON_DB, findings, fleet, lacks, ledger, put, service, ship, shut_down, start
from harness.rig import CONTROL, apply, get, main, must, need


def scenario():
    fleet(), apply(service(run_more=ON_DB)), ship('b1', handle=ledger('DATA')), put('one')
    file = get(ADDRESSES[0], '/file')[1]
    folder = os.path.dirname(file)
    shut_down(AGENTS[0]), must('cp', '-p' if CONTROL else '-l', file, folder + '/checkpoint')
    must('tar', '-C', folder, '-cf', 'saved.tar', 'ledger', 'checkpoint'), must('find', folder, '-mindepth', '1', '-delete')
    must('tar', '-C', folder, '--no-same-owner', '-xf', 'saved.tar')
    start(AGENTS[0]), need(not lacks('one', 'restored'), 'the backup is not read')
    answer = get(ADDRESSES[0], '/put/two')[:2]
    print('a write gets', answer, 'and doctor finds', findings())
    return answer[0] != 200


main(scenario)
