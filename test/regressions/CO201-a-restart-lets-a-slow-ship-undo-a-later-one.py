"""A `ship` of b2 is still hashing when the controllers are restarted. A colleague then ships b3, which succeeds. The older ship goes out over it.
With CASE=rollback the later order is a rollback. Right: the older ship is refused, as it is without the restart."""
import signal, subprocess, time

from harness.operations import CONTROLLERS, build, expect, fleet, operator, service, ship, start, stop, tell
from harness.rig import BINARY, CASE, CONTROL, apply, fw, main, need, show, until


def scenario():
    fleet(), apply(service()), ship('b0'), ship('b1'), build('b2'), build('b3')
    colleague = operator('colleague', 'deploy')
    with open('large', 'wb') as f:
        f.truncate(2 << 30)
    time.sleep(40)  # An idle leader writes the time to its log once a minute.
    older = subprocess.Popen([BINARY, 'ship', 'b2', '-s', 'web', '--base', 'large'])
    need(until(lambda: int(open(f'/proc/{older.pid}/io').read().split()[1]) > 1 << 24 or 'large' in open(f'/proc/{older.pid}/maps').read(), 10), 'it does not hash')
    older.send_signal(signal.SIGSTOP)  # This stands in for a build that takes long to hash, or an image that takes long to pull.
    if not CONTROL:
        stop(*CONTROLLERS), start(*CONTROLLERS), until(lambda: fw('history')[0] == 0, 60)
    show('rollback', 'web', *colleague) if CASE else ship('b3', *colleague)
    expect('b0' if CASE else 'b3'), older.send_signal(signal.SIGCONT)
    print('the older ship exits with', older.wait(90))
    show('history', 'web')
    return 'b2' in tell('in the end')


main(scenario)
