"""A hotfix is being uploaded with --despite-freeze when a colleague freezes the service again. It goes through every stage all the same.
With CASE=pause a colleague pauses the running rollout during a plain ship's upload. The ship ends that, and reaches every host.
Right: the ship is refused, or the later order holds it. In the control the order comes just after the upload, and does hold it."""
import os, signal, subprocess, time

from harness.operations import STORES, build, expect, fleet, operator, pids, served, service, ship, tell
from harness.rig import BINARY, CASE, CONTROL, apply, main, must_fw, show, until

SOAK = 'stages: [{name: first, hosts: {region: us-east}}, {name: rest, soak: 5s}]'


def scenario():
    fleet(), apply(service(more='' if CASE else SOAK)), ship('b1'), expect('b1'), build('b3')
    colleague = operator('colleague')
    if CASE:
        apply(service(bake='6s').replace('[100]', '[30, 100]')), ship('b2', '--detach')
    else:
        must_fw('freeze', 'web', '--reason', 'hotfix')
    stores = [pid for store in STORES for pid in pids(store)]
    [os.kill(pid, signal.SIGSTOP) for pid in stores]  # This stands in for a large build.
    shipping = subprocess.Popen([BINARY, 'ship', 'b3', '-s', 'web', '--detach', *['--despite-freeze'] * (not CASE)])
    order = ['pause' if CASE else 'freeze', 'web', '--reason', 'an incident: nothing may move', *colleague]
    time.sleep(2)
    if not CONTROL:
        must_fw(*order)
    [os.kill(pid, signal.SIGCONT) for pid in stores]
    print('ship exits with', shipping.wait(60))
    if CONTROL:
        must_fw(*order)
    until(lambda: served() == ['b3'] * 3, 35), show('history', 'web'), show('status', 'web', lines=20)
    return tell('in the end') == ['b3'] * 3


main(scenario)
