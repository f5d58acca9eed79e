"""A `ship` is interrupted, or fails, during its upload, and says that no rollout was ordered. For 15 minutes a plain `rollback` is then refused,
with the advice to interrupt that upload or to freeze the service. Both have been done. Right: it is carried out. The control has no such `ship`."""
import os, signal, subprocess, time

from harness.operations import STORES, build, fleet, pids, service, ship
from harness.rig import BINARY, CONTROL, apply, main, must_fw, need, show


def scenario():
    fleet(), apply(service()), ship('b1'), ship('b2')
    if not CONTROL:
        stores = [pid for store in STORES for pid in pids(store)]
        for pid in stores:  # This stands in for a large build.
            os.kill(pid, signal.SIGSTOP)
        shipping = subprocess.Popen([BINARY, 'ship', build('b3'), '-s', 'web'])
        time.sleep(3), shipping.send_signal(signal.SIGINT)
        need(shipping.wait() == 4, 'the upload was not interrupted')
        for pid in stores:
            os.kill(pid, signal.SIGCONT)
    time.sleep(8), must_fw('freeze', 'web', '--reason', 'outage')
    return show('rollback', 'web', '--reason', 'bad build')[0] != 0


main(scenario)
