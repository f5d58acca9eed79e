"""A service with a `run.user` keeps a store in its $HOME. A plain `ship` runs two programs on it, and a confirmed write is lost.
With CASE=kill the file states stop-first, and the program is killed while it saves, after a drain that the file does not state.
With CASE=root the user is root, which is the form that remains.
Right: files in a program's home count as data. The control has no `run.user`."""
import os, time

from harness.operations import AGENTS, ONE_HOST, add_user, fleet, lacks, patient, put, reboot, ship, store
from harness.rig import CASE, CONTROL, apply, main, with_home, write


def scenario():
    with_home('data')
    add_user('app'), fleet()
    if CASE == 'root':  # Its home is put in this script's folder.
        os.mkdir('root-home'), write('/etc/passwd', open('/etc/passwd').read().replace(':/root:', f':{os.path.abspath("root-home")}:'))
    apply(patient(more=ONE_HOST, run_more=f', user: {"root" if CASE == "root" else "app"}' * (not CONTROL) + ', replace: stop-first' * (CASE == 'kill')))
    ship(store('b1', seconds=40 if CASE == 'kill' else 3)), put('one')
    ship(store('b2')), time.sleep(5)
    reboot(AGENTS[0])
    return lacks('one', 'after the next build and a reboot')


main(scenario)
