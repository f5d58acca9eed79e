"""A store that saves to its home as it stops has run since 0.3.0. The package is upgraded, as the changelog asks, and later --data is emptied. The agent stops the program
while its $HOME leads nowhere, and all its writes are lost. With CASE=disk, --data has a disk of its own, and a small home with synced files is deleted with it.
Right: homes outlive --data. The control reboots the host after the upgrade.
CASE=disk needs the binary of 0.3.0 as RELEASED."""
import time

from harness.operations import AGENTS, flag, ledger, patient, put, reboot, released_fleet, ship, shut_down, start, stop, store, upgrade_in_turn, words
from harness.rig import CASE, CONTROL, apply, main, must, show


def scenario():
    old, host = released_fleet(), AGENTS[0]
    data = flag(host, '--data')
    if CASE == 'disk':
        shut_down(host), must('mount', '-t', 'tmpfs', '-o', 'mode=755', 'disk', data), start(host, binary=old)
    apply(patient(run_more=', replace: stop-first'))
    ship('b1', handle=ledger('HOME')) if CASE == 'disk' else ship(store('b1'))
    put('one'), upgrade_in_turn(), stop(*AGENTS), start(*AGENTS), time.sleep(10)
    if CONTROL:
        reboot(host)
    put('two'), words('after the upgrade')
    stop(host), must('find', data, '-mindepth', '1', '-delete'), start(host), time.sleep(20)
    show('hosts', '--troubled')
    return 'two' not in (words('after --data was emptied') or [])


main(scenario)
