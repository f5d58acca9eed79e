"""After a restore, and before `keep`, a file is applied that raises `drain` from 1 s to 20 s. Its rollout kills the program after 1 s of saving, and a confirmed write is lost.
Right: a new `drain` counts in the rollout that brings it. The control applies the file after `keep`."""
from harness.operations import ON_DB, backup, expect, fleet, lacks, put, restore, service, ship, store
from harness.rig import CONTROL, apply, main, must_fw


def scenario():
    fleet(), apply(service(run_more=ON_DB)), ship(store('b1', 'os.environ["DATA"] + "/ledger"', seconds=4)), backup()
    for value in 'abc':
        apply(service(env=f'A: {value}', run_more=ON_DB)), expect(f'b1 A={value}')
    put('one'), restore()
    longer = service(env='A: last', run_more=ON_DB).replace('drain: 1s', 'drain: 20s')
    if CONTROL:
        must_fw('keep'), print(apply(longer))
    else:
        print(apply(longer)), must_fw('keep')
    must_fw('thaw', 'web'), expect('b1 A=last')
    return lacks('one', 'after that rollout')


main(scenario)
