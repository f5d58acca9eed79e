"""A program keeps its store in ~/db. An operator drains the host, moves that folder to a larger disk, and leaves a link. The home now counts as empty, so the next `ship`
runs two programs on the store, and a confirmed write is lost. Right: it is still stopped first. The control leaves the folder where it is."""
import os, time

from harness.operations import ADDRESSES, AGENTS, fleet, lacks, patient, put, ship, shut_down, start, store
from harness.rig import CONTROL, apply, get, main, must, need, with_home

FILE = 'os.environ["HOME"] + "/db/ledger"'


def scenario():
    with_home('data')
    fleet(), apply(patient()), ship(store('b1', FILE)), put('one')
    folder = os.path.dirname(get(ADDRESSES[0], '/file')[1])
    shut_down(AGENTS[0])
    if not CONTROL:
        must('mv', folder, 'large-disk'), os.symlink(os.path.abspath('large-disk'), folder)
    start(AGENTS[0]), need(not lacks('one', 'after the move'), 'the move lost the store'), put('two')
    ship(store('b2', FILE)), time.sleep(5)
    return lacks('two', 'after the next build')


main(scenario)
