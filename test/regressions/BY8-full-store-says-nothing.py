"""A store has no room for a new build. The rollout waits for its deadline, while `doctor` calls the stores working and no output or metric names the store.
`status` or `doctor` should say that this store cannot keep builds."""
import re, time

from harness.rig import CONTROL, apply, fw, get, main, show, start_fleet, until, web_service
from harness.stores import Node, QUICK, background, build, finish, ship


def scenario():
    start_fleet()
    store = Node('store-eu-west').stop().new_disk(200 if CONTROL else 30).start().await_up()
    apply(web_service(QUICK))
    ship('1')
    build('2', 20)
    client = background('ship', '-s', 'web', 'v2')
    named = lambda: re.search(r'(?im)^(?!ok).*store-eu-west.*(keep|room|space|full|fail)', '\n'.join([fw('status')[1], fw('doctor')[1], client.text()]))
    told = until(lambda: client.poll() == 0 or named() or time.sleep(2), 70)
    finish(client, 0), show('status'), show('doctor', lines=20)
    print(store.tail(2), '\nhealthz:', get(store.address, '/healthz', port=9400)[:2], 'store_failures_total:', store.metric('store_failures_total'))
    return not told


main(scenario)
