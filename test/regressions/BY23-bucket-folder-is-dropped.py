"""`store --bucket s3://NAME/FOLDER` drops the folder without a word. The store claims the whole bucket, and writes its builds at the top.
It should keep to the folder, or refuse the URL. CONTROL names the folder with ?prefix=."""
import os, time

from harness.rig import CONTROL, apply, main, start_fleet, web_service
from harness.stores import Node, QUICK, bucket, ship


def scenario():
    start_fleet()
    url = bucket('shared', 9000)[0][1]
    store = Node('store-eu-west').stop().start('--bucket', url + '&prefix=eu/' if CONTROL else url.replace('builds?', 'builds/eu?'))
    time.sleep(5)
    if store.pids():
        apply(web_service(QUICK))
        ship('1')
    top = [name for name in os.listdir('s3-shared/builds') if not name.startswith('.')]
    print(store.tail(), '\nthe top of the bucket has', top)
    return bool(set(top) - {'eu'})


main(scenario)
