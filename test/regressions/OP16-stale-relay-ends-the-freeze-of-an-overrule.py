"""CO17, after an `overrule`. Two controllers return with old disks, and are overruled. The only relay that is up has missed a rollback, so the leader goes on
by itself. Hosts that had obeyed the rollback get the barred build again. Right: hosts stay as they are. In the control the other relays stay up."""
import os, shutil, signal, time

from harness.operations import AGENTS, CONTROLLERS, RELAYS, expect, fleet, lose, monitor, pids, service, ship, start, start_empty, stop, tell
from harness.rig import CONTROL, apply, fw, main, must_fw, need, show, until


def send(number, *nodes):
    for pid in [pid for node in nodes for pid in pids(node)]:
        os.kill(pid, number)


def scenario():
    fleet()
    old, stale, away = CONTROLLERS[:2], [RELAYS[2], AGENTS[2]], [] if CONTROL else RELAYS[:2] + AGENTS[:2]
    apply(service()), ship('b1'), ship('b2')
    for name in old:
        stop(name), shutil.copytree(f'fleet/data/{name}', f'old/{name}'), start(name)
        need(until(lambda: monitor(name)[0] == 200, 30), f'{name} did not return')  # noqa: B023
    time.sleep(5), send(signal.SIGSTOP, *stale), time.sleep(20)
    must_fw('rollback', 'web', '--reason', 'bad'), expect('b1', 'b1', 'b2')
    lose(*CONTROLLERS), stop(*away)
    for name in old:
        os.rename(f'old/{name}', f'fleet/data/{name}')
    send(signal.SIGCONT, *stale), start_empty(*old)
    for name in old:
        show('overrule', name, '--reason', 'the third is gone', '--accept-data-loss')
    need(until(lambda: fw('history')[0] == 0, 60), 'no leader after the overrule')
    time.sleep(20), start(*away), time.sleep(12)
    show('audit', '--limit', '2')
    return 'b2' in tell('hosts serve')[:2]


main(scenario)
