"""One server's link takes only 100 kbit/s inwards. CASE names it: s0, one of three stores, by default, or r0, one of three relays.

The fault is that the controllers change their leader because of it. CONTROL=1 cuts the link instead."""

from harness.rig import CASE, CONTROL
from harness.stress import build, busy, call, fleet, live, main, named, need, nodes, number, say, service, sh, show, spread, stream, tip


def scenario():
    who = CASE or 's0'
    fleet(3)
    service('a', 8080, dict(build=build(200, 'head -c 500000 /dev/urandom >out/blob')))
    need(live('a', tip('a')), 'the first build')
    term = lambda: max(int(call('Describe', c)[1].get('term', 0)) for c in named('c'))
    before = stream('a', 8, 2)
    say('before:', spread(before))
    first, ticks = term(), busy()
    if CONTROL:
        nodes[who].link(False)
    else:
        sh(f'tc qdisc add dev v{who} root tbf rate 100kbit burst 4k latency 400ms')
    during = stream('a', number('COMMITS', 30), 2, 60)
    elections = term() - first
    say('during:', spread(during), 'elections:', elections, 'cores busy:', busy(ticks))
    show('status', lines=8)
    say(sh('grep -h "making way" logs/c? | sort | cut -c 17-220 | head -n 5'))
    return elections > 0


main(scenario)
