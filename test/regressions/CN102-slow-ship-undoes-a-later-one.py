"""A `ship` is still uploading when a fix is shipped, and succeeds. The first then orders its rollout, and puts the older build over the fix.
Both exit with 0. CASE=rollback: `rollback`, meant to stop the ship, undoes and bars the sound release, and the unwanted build then goes out.
The first command is paused during its upload, as a slow link would hold it. Right: an order that began before another does not undo it.
The control lets the first finish."""
import os, signal, subprocess, time

from harness.operations import STORES, build, fleet, served, service, settle, ship, tell
from harness.rig import BINARY, CASE, CONTROL, apply, main, must, need, show


def stored():
    return int(must('du', '-sk', *(f'fleet/data/{store}' for store in STORES), '-c').split()[-2])


def scenario():
    fleet()
    apply(service()), ship('b0'), ship('b1')
    with open(build('older') + '/assets', 'wb') as assets:
        assets.write(os.urandom(200 << 20))
    before = stored()
    slow = subprocess.Popen([BINARY, 'ship', 'older', '-s', 'web'], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    while stored() < before + 4096 and slow.poll() is None:
        time.sleep(0.002)
    slow.wait() if CONTROL else slow.send_signal(signal.SIGSTOP)
    time.sleep(1)
    need(CONTROL or served() == ['b1'] * 3, 'the upload was too quick')
    code, _ = show('rollback', 'web', '--reason', 'stop that ship') if CASE == 'rollback' else show('ship', build('fix'), '-s', 'web', lines=1)
    slow.send_signal(signal.SIGCONT)
    print('the first ship:', slow.communicate()[0].splitlines()[-1], f'[exit {slow.returncode}]')
    settle(2)
    return code == 0 and 'older' in tell('hosts serve')


main(scenario)
