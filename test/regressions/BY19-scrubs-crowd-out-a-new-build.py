"""With a bucket slower than 100 MB/s, the background checks of all builds run at once and take nearly every request. A new build then needs many times longer to be stored.
A new build should go first. CONTROL has one older build instead of forty."""
import time

from harness.rig import CONTROL, main, start_fleet
from harness.stores import Node, background, bucket, build, finish, queue_builds


def scenario():
    start_fleet()
    flags, line = bucket('eu-west', 9000)
    Node('store-eu-west').stop().start(*flags).await_up()
    store = queue_builds(0 if CONTROL else 40, 8, related=False)
    line.rate = 5 << 20
    time.sleep(15)
    build('99', 20)
    began = time.time()
    code = finish(background('ship', '-s', 'web', 'v99', '--despite-freeze'), 200)
    print(f'The bucket needs 4 s for this build. It took {time.time() - began:.0f} s.\n' + store.tail(3))
    return code != 0 or time.time() - began > 45


main(scenario)
