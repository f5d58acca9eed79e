"""`rollback --secret PW` is given for a wrong value, and the controllers are killed while it waits for permits. It exits with 5. A colleague sets the right
value, and the order is repeated with its key, as told. That takes the right value back, and returns every host to the wrong one.
With CASE=abort the order is `abort web`, and its repeat aborts the fix. Right: the repeat is refused."""
import os, re, shlex, signal, subprocess, time

from harness.operations import CONTROLLERS, build, ever, expect, fleet, operator, pids, secret, service, ship, start, tell
from harness.rig import BINARY, CASE, CONTROL, apply, fw, main, need, show, until

ORDER = ['abort', 'web'] if CASE else ['rollback', 'web', '--secret', 'PW']


def repeat(order, errors):
    """Repeats an order under its key: as it was given, and as the whole command that exit code 5 has printed."""
    if whole := re.search(r'^  fleetwave (.* --key (\S+))$', errors, re.M):
        show(*order, '--key', whole[2]), show(*shlex.split(whole[1]))
    else:
        need(CONTROL, 'the whole command was not printed')


def scenario():
    fleet(), secret('old'), apply(service('PW: {secret: PW}')), ship('b1'), build('b2'), build('b3')
    colleague, controllers = operator('colleague'), [pid for name in CONTROLLERS for pid in pids(name)]
    if CASE:
        apply(service('PW: {secret: PW}', bake='120s')), ship('b2', '--detach'), need(ever('b2', 30), 'b2 does not serve')
    else:
        secret('wrong'), expect('b1 PW=wrong')
    order = subprocess.Popen([BINARY, *ORDER], text=True, stderr=subprocess.PIPE)
    time.sleep(0.5)
    for pid in controllers * (not CONTROL):
        os.kill(pid, signal.SIGKILL)
    need(order.wait(120) == (0 if CONTROL else 5), f'the order exited with {order.returncode}')
    if not CONTROL:
        start(*CONTROLLERS), until(lambda: fw('history')[0] == 0, 60)
    if CASE:
        ship('b3', '--detach', *colleague), need(ever('b3', 30), 'b3 does not serve')
    else:
        secret('right', *colleague), expect('b1 PW=right')
    repeat(ORDER, order.stderr.read()), time.sleep(5), show('history', 'web')
    return tell('in the end') != ['b3 PW=old' if CASE else 'b1 PW=right'] * 3


main(scenario)
