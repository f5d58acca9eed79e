"""A `ship` is still reading its files when a fix is shipped, and succeeds. The first then puts the older build over the fix.
It is paused while it reads, as a large build or a slow disk would hold it. The control lets it finish first."""
import contextlib, glob, os, signal, subprocess, time

from harness.operations import build, fleet, served, service, settle, ship, tell
from harness.rig import BINARY, CONTROL, apply, main, need


def reads_assets(pid):
    with contextlib.suppress(OSError):
        return any(os.readlink(fd).endswith('/assets') for fd in glob.glob(f'/proc/{pid}/fd/*'))


def scenario():
    fleet()
    apply(service()), ship('b1')
    with open(build('older') + '/assets', 'wb') as assets:
        assets.write(os.urandom(200 << 20))
    slow = subprocess.Popen([BINARY, 'ship', 'older', '-s', 'web'], stdout=subprocess.DEVNULL)
    while not reads_assets(slow.pid) and slow.poll() is None:
        time.sleep(0.001)
    slow.wait() if CONTROL else slow.send_signal(signal.SIGSTOP)
    need(CONTROL or served() == ['b1'] * 3, 'it was too quick')
    ship('fix')
    slow.send_signal(signal.SIGCONT)
    print('the first ship exits with', slow.wait())
    settle(2)
    return 'older' in tell('hosts serve')


main(scenario)
