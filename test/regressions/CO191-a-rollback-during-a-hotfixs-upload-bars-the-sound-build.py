"""A service is frozen. An operator ships a hotfix with --despite-freeze, thinks better of it during the upload, and runs a plain `rollback`.
That withdraws and bars the sound build. Right: it is refused, or hits the hotfix, as in the control, where it comes after the ship."""
import os, signal, subprocess, time

from harness.operations import STORES, build, fleet, pids, service, ship, tell
from harness.rig import BINARY, CONTROL, apply, main, must_fw, show


def scenario():
    fleet(), apply(service()), ship('b1'), ship('b2')
    must_fw('freeze', 'web', '--reason', 'holiday')
    stores = [] if CONTROL else [pid for store in STORES for pid in pids(store)]
    for pid in stores:  # This stands in for a large build.
        os.kill(pid, signal.SIGSTOP)
    shipping = subprocess.Popen([BINARY, 'ship', build('b3'), '-s', 'web', '--despite-freeze'])
    shipping.wait(60) if CONTROL else time.sleep(3)
    rollback = subprocess.Popen([BINARY, 'rollback', 'web', '--reason', 'the wrong hotfix'])
    time.sleep(2)
    for pid in stores:
        os.kill(pid, signal.SIGCONT)
    print('rollback exits with', rollback.wait(60), 'and ship with', shipping.wait(60))
    time.sleep(3), show('history', 'web')
    return 'b1' in tell('in the end')


main(scenario)
