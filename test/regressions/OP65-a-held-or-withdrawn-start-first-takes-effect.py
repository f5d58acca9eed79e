"""A program keeps a store in its home. A file for its next build, which will store nothing there, states start-first, and is applied with --hold. A new secret then
restarts the old build: two programs share the home, and a confirmed write is lost. With CASE=rollback that file has gone out with its build, and both were rolled back.
Right: settings that are held or withdrawn are not in force. The control's file does not state start-first."""
import time

from harness.operations import expect, fleet, lacks, patient, put, secret, ship, store
from harness.rig import CASE, CONTROL, apply, main, show, with_home


def scenario():
    with_home('data')
    fleet(), secret('p1')
    apply(patient(env='PW: {secret: PW}')), ship(store('b1'))
    print(apply(patient(env='PW: {secret: PW}, A: new', run_more='' if CONTROL else ', replace: start-first'), '--hold'))
    if CASE == 'rollback':
        ship('b2'), time.sleep(5), show('rollback', 'web', '--reason', 'bad'), expect('b1 PW=p1')
    put('one'), secret('p2'), expect('b1 PW=p2'), time.sleep(5)
    return lacks('one', 'after the new secret')


main(scenario)
