"""The controllers and the stores go back to copies of their disks from before a rollback (M44). Every relay has the rollback's signed goal, but is out of reach for a moment.
An operator freezes the service meanwhile. The loss is then never noticed, and after the thaw hosts start the barred build.
Right: the controllers act as after a restore, and hosts stay as they are until `keep`. The control leaves the freeze out."""
import os
import shutil
import signal
import time

from harness.operations import CONTROLLERS, RELAYS, STORES, ever, expect, fleet, pids, service, ship, start, stop, tell
from harness.rig import CONTROL, apply, fw, main, must, must_fw, need, show, until

SERVERS = CONTROLLERS + STORES


def start_servers():
    start(*SERVERS)
    need(until(lambda: fw('history', 'web')[0] == 0, 60), 'no leader')


def signal_relays(number):
    for relay in RELAYS:
        os.kill(pids(relay)[0], number)


def scenario():
    fleet(), apply(service()), ship('b1'), ship('b2'), time.sleep(2), stop(*SERVERS)
    for node in SERVERS:
        must('cp', '-a', f'fleet/data/{node}', f'copy-{node}')
    start_servers(), must_fw('rollback', 'web', '-m', 'a bad build'), expect('b1')
    time.sleep(2), stop(*SERVERS), signal_relays(signal.SIGSTOP)
    for node in SERVERS:
        shutil.rmtree(f'fleet/data/{node}'), shutil.move(f'copy-{node}', f'fleet/data/{node}')
    start_servers()
    if not CONTROL:
        must_fw('freeze', 'web', '-m', 'until the network is back')
    signal_relays(signal.SIGCONT), time.sleep(15), show('status', 'web'), show('thaw', 'web')
    again = ever('b2', 15)
    tell('after the thaw')
    return again


main(scenario)
