"""One commit makes the build command hang, as a test that deadlocks does. Sound commits follow it every two seconds.

By default its author merges the fix six commits later, and the fault is that the fix waits for source.timeout.
With CASE=revert nobody mends it, the service has on_culprit: revert, and the fault is that the next commit takes over one and a half
timeouts, which is 30 minutes at the default. TIMEOUT_S=0 leaves source.timeout at that default, and LIMIT bounds the wait, in timeouts. CONTROL=1 has the build fail at once."""

import time

from harness.rig import CASE, CONTROL
from harness.stress import build, fleet, live, main, merge, need, number, say, service, show, stage, thread, tip, until


def scenario():
    seconds = number('TIMEOUT_S', 40 if CASE == 'revert' else 60)
    source = dict(build=f'if [ -f stuck ]; then {"exit 1" if CONTROL else "sleep 5000"}; fi; ' + build())
    source |= (dict(timeout=f'{seconds}s') if seconds else {}) | (dict(on_culprit='revert') if CASE == 'revert' else {})
    seconds = seconds or 1200
    fleet(3)
    service('web', 8080, source)
    need(live('web', tip('web')), 'the first build')
    say('a sound commit is live after', live('web', merge('web')))
    bad = merge('web', {'stuck': 1})
    time.sleep(2)
    after, began = merge('web'), time.time()
    for _ in range(5):
        time.sleep(2)
        merge('web')
    if CASE != 'revert':
        time.sleep(2)
        after, began = merge('web', {'stuck': None}), time.time()

    def more():
        for _ in range(90):
            time.sleep(seconds / 20)
            merge('web')

    thread(more)
    if not live('web', after, 15):
        show('status')
        show('where', after)
    limit = number('LIMIT', 6.0) * seconds
    done = until(lambda: stage('web', after) == 'live', began + limit - time.time(), seconds / 200)
    took = time.time() - began
    say(
        f'the {"commit after the bad one" if CASE == "revert" else "fix"} is {"live" if done else "not live"} after {took:.0f} s, which is {took / seconds:.2f} timeouts'
    )
    show('where', bad)
    show('where', after)
    show('status')
    return took > seconds * (1.5 if CASE == 'revert' else 0.5)


main(scenario)
