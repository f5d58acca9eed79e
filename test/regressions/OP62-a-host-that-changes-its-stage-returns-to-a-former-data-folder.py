"""The first stage has succeeded on a new `run.data`, and the next waits at its gate. `hosts label` moves a host to that later stage, and so back to the former
folder. CASE=apply moves it by the file's `stages`. Right: it keeps its folder, or the order is refused. The control gives it another label."""
import time

from harness.operations import AGENTS, ON_DB, ON_DB2, expect, fleet, lacks, ledger, put, service, settle, ship, words
from harness.rig import CASE, CONTROL, apply, fw, main, must_fw, need, show, until, write


def stages(first):
    return 'stages: [{name: first, hosts: {%s}}, {name: rest, approval: true}]' % first


def scenario():
    fleet()
    for name in AGENTS[:2]:
        must_fw('hosts', 'label', name, '--set', 'ring=early')
    apply(service(more=stages('ring: early'), run_more=ON_DB)), ship('b1', '--detach', handle=ledger('DATA'))
    need(until(lambda: fw('approve', 'web')[0] == 0 or time.sleep(1), 40), 'b1 did not reach the gate'), expect('b1'), put('old')
    apply(service(more=stages('ring: early'), run_more=ON_DB2)), settle(), put('new')
    need(words('in the first stage') == ['new'], 'the folder did not change')
    if CONTROL:
        show('hosts', 'label', AGENTS[0], '--set', 'colour=red')
    elif CASE == 'apply':
        write('next.yaml', service(more=stages('region: eu-west'), run_more=ON_DB2)), show('apply', 'next.yaml')
    else:
        show('hosts', 'label', AGENTS[0], '--remove', 'ring')
    time.sleep(12)
    return lacks('new', 'afterwards')


main(scenario)
