"""The disk of the builders' store, one of three, hangs. The store's process goes on answering.

The fault is that commits take over twice as long, while `status` and `doctor` do not name the store. CONTROL=1 kills the store instead."""

from harness.rig import CONTROL
from harness.stress import busy, fleet, live, main, need, nodes, say, service, sh, show, spread, stream, tip


def scenario():
    fleet(3, disks={'s0': -200})
    service('a', 8080)
    need(live('a', tip('a')), 'the first build')
    median = lambda v: sorted(v)[len(v) // 2]
    before = stream('a', 8, 2)
    say('before:', spread(before))
    ticks = busy()
    nodes['s0'].off() if CONTROL else sh('fsfreeze -f disks/s0')
    try:
        during = stream('a', 40, 2, 60)
        say('during:', spread(during), 'cores busy:', busy(ticks))
        told = show('status') + show('doctor', lines=9)
    finally:
        CONTROL or sh('fsfreeze -u disks/s0')
    return median(during) > 2 * median(before) and 's0' not in told


main(scenario)
