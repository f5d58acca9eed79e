"""A host's program is killed twice, and again after RAN_S seconds. The host goes to its fallback, which is the older build.

The fault is that it stays there for longer than the runbook says: a minute, and twice its last run. The script allows 30 s more. CONTROL=1 leaves out the pause."""

import signal, time

from harness.rig import CONTROL
from harness.stress import fleet, get, live, main, merge, need, nodes, number, say, service, show, tip, until


def scenario():
    fleet(3)
    service('web', 8080)
    need(live('web', tip('web')), 'a build')
    old = get('h0', 8080)[1]
    need(live('web', merge('web')), 'a build')
    new = get('h0', 8080)[1]
    h = nodes['h0']
    time.sleep(8)

    def programs():
        def named(p):
            try:
                return open(f'/proc/{p}/comm').read() == 'prog\n'
            except OSError:
                return False

        return need([p for p in h.pids() if named(p)], 'a program')

    ran = 3 if CONTROL else number('RAN_S', 70)
    for pause in 0, 3, ran:
        time.sleep(pause)
        h.send(signal.SIGKILL, programs())
    need(until(lambda: get('h0', 8080)[1] == old, 20), 'the host did not fall back')
    show('status')
    took = until(lambda: get('h0', 8080)[1] == new, 700, 1)
    say('the host served the older build for', took, 's')
    return not took or took > 60 + 2 * ran + 30


main(scenario)
