"""A host gets a new key as the runbook says, by emptying its identity folder. That erases the record of its `run.data`. If the folder's disk is not mounted then,
the program starts empty, and what it confirms is hidden when the disk returns. Right: it is not started. The control keeps the records."""
import os, shutil, time

from harness.operations import AGENTS, enrol, findings, flag, fleet, ledger, put, service, ship, start, stop, words
from harness.rig import CONTROL, apply, main, must, must_fw, show


def scenario():
    fleet()
    host = AGENTS[0]
    os.mkdir('disk'), os.mkdir('mnt'), must('mount', '-t', 'tmpfs', '-o', 'mode=755', 'disk', 'disk'), must('mount', '--bind', 'disk', 'mnt')
    apply(service(run_more=f', replace: stop-first, data: {os.getcwd()}/mnt/db', more='hosts: {region: us-east}')), ship('b1', handle=ledger('DATA')), put('one')
    must_fw('hosts', 'revoke', host, '--reason', 'sent for repair')
    stop(host), must_fw('drain', '--data', flag(host, '--data')), must('umount', 'mnt')
    shutil.copytree(f'fleet/identities/{host}/volumes', 'records')
    enrol(host, '--any-host')
    if CONTROL:
        shutil.copytree('records', f'fleet/identities/{host}/volumes')
    start(host)
    if words('with a new key, and no disk') is None:
        show('hosts', 'show', host)
        return False
    put('two'), print('doctor finds', findings())
    stop(host), must_fw('drain', '--data', flag(host, '--data')), must('mount', '--bind', 'disk', 'mnt'), start(host)
    time.sleep(6), show('hosts', 'show', host)
    return True


main(scenario)
