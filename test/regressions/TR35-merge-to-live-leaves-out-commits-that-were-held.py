"""A commit that was held and overtaken is never counted in fleetwave_merge_to_live_seconds, so the slowest commits are missing.
Three commits have shipped, and the count must be three."""
from harness.rig import CONTROL, get, main, need, until
from harness.trains import begin, freeze, hold, land, live, order, thaw


def counted():
    for address in ('127.74.0.2', '127.74.0.3', '127.74.0.4'):
        for line in get(address, '/metrics', port=9400)[1].splitlines():
            if 'merge_to_live_seconds_count' in line:
                return int(line.split()[-1])


def scenario():
    begin(hold=True)
    freeze()
    late = land('late', late=1)
    if not CONTROL:
        hold(late)
    thaw()
    live(land('other', other=1))
    need(until(lambda: (counted() or 0) >= 2, 20), 'nothing is counted')
    if not CONTROL:
        order('free', late)
    live(late)
    until(lambda: counted() == 3, 15)
    print('the count is', counted())
    return counted() != 3


main(scenario)
