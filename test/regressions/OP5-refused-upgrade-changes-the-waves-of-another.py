"""Two admins run `upgrade` at about the same time. The second is refused with exit 4, but the first goes out with the second's --waves and --bake:
to all hosts at once. The first is paused while it reads its binary, so that the order is certain. Right: each upgrade has its own waves."""
import os, shutil, signal, subprocess, time

from harness.operations import CONTROLLERS, fleet, idle, operator, upgrade_agents
from harness.rig import BINARY, CONTROL, main, need, show, until


def applied():
    return sum(open(f'fleet/logs/{name}.log').read().count('command=apply_service') for name in CONTROLLERS)


def begin(*flags):
    """Starts an upgrade, and pauses it once it has sent its waves."""
    before, client = applied(), subprocess.Popen([BINARY, 'upgrade', 'next', '--detach', *flags])
    while applied() == before and client.poll() is None:
        time.sleep(0.002)
    client.send_signal(signal.SIGSTOP)
    need(idle('fleetwave-agent'), 'an upgrade has begun already')
    return client


def scenario():
    fleet()
    other = operator('other')
    upgrade_agents()
    shutil.copy(BINARY, 'next')
    with open('next', 'ab') as binary:
        binary.write(os.urandom(60 << 20))
    careful = begin('--waves', '30,100', '--bake', '5m')
    if not CONTROL:
        hasty = begin('--waves', '100', '--bake', '1s', *other)
    careful.send_signal(signal.SIGCONT)
    if careful.wait():
        return False
    if not CONTROL:
        hasty.send_signal(signal.SIGCONT)
        need(hasty.wait() == 4, 'the second upgrade was not refused')
    ended = until(lambda: idle('fleetwave-agent'), 30)
    show('show', 'fleetwave-agent')
    return bool(ended)


main(scenario)
