"""Two ships overlap, and their uploads end in the order in which they began. The newer one is refused, as if it were the older, and hosts stay
on the older build. Each is paused during its upload, as a slow link would hold it. In the control the first ends before the second begins."""
import os, signal, subprocess, time

from harness.operations import STORES, build, fleet, service, settle, ship, tell
from harness.rig import BINARY, CONTROL, apply, main, run


def stored():
    return int(run('du', '-sk', *(f'fleet/data/{store}' for store in STORES), '-c')[1].split()[-2])


def paused_ship(version):
    with open(build(version) + '/assets', 'wb') as assets:
        assets.write(os.urandom(150 << 20))
    before = stored()
    command = subprocess.Popen([BINARY, 'ship', version, '-s', 'web'], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    while stored() < before + 4096 and command.poll() is None:
        time.sleep(0.002)
    command.send_signal(signal.SIGSTOP)
    time.sleep(2)
    return command


def finish(command):
    command.send_signal(signal.SIGCONT)
    print(command.args[2], command.communicate()[0].splitlines()[-2:], f'[exit {command.returncode}]')


def scenario():
    fleet()
    apply(service()), ship('b1')
    older = paused_ship('older')
    if CONTROL:
        finish(older), settle(2)
    newer = paused_ship('newer')
    if not CONTROL:
        finish(older)
    finish(newer), settle(2)
    return tell('hosts serve') == ['older'] * 3


main(scenario)
