"""A store with a bucket and an empty disk reads all its builds back at once. A new build waits until nearly all of them are back.
The new build should go first. CONTROL has one older build instead of forty."""
import time

from harness.rig import CONTROL, main, start_fleet
from harness.stores import Node, background, bucket, build, finish, queue_builds


def scenario():
    start_fleet()
    flags, line = bucket('eu-west', 9000)
    Node('store-eu-west').stop().start(*flags).await_up()
    store = queue_builds(0 if CONTROL else 40, 8, related=True)
    before, line.rate = store.megabytes(), 5 << 20
    store.stop().new_disk().start(*flags).await_up()
    time.sleep(3)
    build('99', 20)
    began = time.time()
    code = finish(background('ship', '-s', 'web', 'v99', '--despite-freeze'), 200)
    took = time.time() - began
    print(f'The bucket needs 4 s for this build. It took {took:.0f} s. The disk had {before} MB, and now has {store.megabytes()}.')
    return code != 0 or took > 40


main(scenario)
