"""A copy of a host runs for a while, and is stopped. A rollout that begins in the next ten minutes waits for `hosts exclude` until its deadline,
also once the finding has lapsed and `status` shows no copy. Right: it goes on then, as the manual says. The control has no copy. It takes 13 minutes."""
import shutil, subprocess, time

from harness.operations import fleet, idle, service, ship
from harness.rig import BINARY, CONTROL, apply, fw, main, need, show, until


def copies_are_shown():
    return 'Several agents' in fw('status')[1]


def scenario():
    fleet(), apply(service(bake='1s')), ship('b1')
    if not CONTROL:
        shutil.copytree('fleet/identities/us-east-1', 'copy', symlinks=True)
        copy = subprocess.Popen([BINARY, 'agent', '--trust-programs', '--identity', 'copy', '--data', 'copy-data', '--listen', '127.74.0.251:7400'],
                                stdout=open('copy.log', 'w'), stderr=subprocess.STDOUT)
        need(until(lambda: copies_are_shown() or time.sleep(1), 120), 'the copy was not found')
        copy.terminate(), copy.wait(), fw('drain', '--data', 'copy-data'), time.sleep(5)
    ship('b2', '--detach')
    need(until(lambda: not copies_are_shown() or time.sleep(5), 700), 'the finding did not lapse')
    ended = until(lambda: idle() or time.sleep(1), 120)
    show('status', 'web')
    return not ended


main(scenario)
