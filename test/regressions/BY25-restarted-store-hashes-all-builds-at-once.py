"""A restarted store hashes all its builds at once, and not two at a time. Meanwhile it does not answer even /healthz for seconds on end.
It should keep answering while it checks. CONTROL restarts a store with three builds."""
import os, time

from harness.rig import CONTROL, get, main, run, start_fleet
from harness.stores import STORES, queue_builds


def scenario():
    start_fleet()
    count = 2 if CONTROL else 190
    store = queue_builds(count, 16, related=True)
    store.stop().start(preexec_fn=lambda: os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]))  # One core stands in for larger builds.
    began, longest = time.time(), 0
    def wait_for(address):
        asked = time.time()
        get(address, '/healthz', port=9400, timeout=60)
        return time.time() - asked
    while time.time() < began + 20:  # The other store's time is taken off, in case the machine is busy.
        longest = max(longest, wait_for(store.address) - wait_for(STORES['store-us-east']))
        time.sleep(0.1)
    print(f'/healthz took up to {longest:.1f} s')
    print(run('grep', 'no link to a controller', store.log)[1][-600:])
    return longest > 1.5


main(scenario)
