"""Exit code 5 says "repeat it with --key K: it will not run twice". Repeated by a colleague, the order does run again, and puts an old password over a newer one.
Right: it runs once, or the advice says that the repeat needs the same credentials."""
import re, subprocess, time

from harness.orders import operator, service, set_secret, ship
from harness.rig import BINARY, CONTROL, apply, fw, main, need, start_fleet


def scenario():
    start_fleet()
    other = operator('second')
    set_secret('old', '--key', 'job'), set_secret('new')
    text = fw('secret', 'set', 'web', 'db', '--key', 'job', *(() if CONTROL else other), input='old')[1]
    print('the repeat:', text)
    if 'version 3' not in text:
        return False
    # An order that is interrupted while it waits for permits shows the advice.
    apply(service()), ship(1)
    for version in range(2, 7):
        rollout = ship(version)['id']
        order = subprocess.Popen([BINARY, 'rollback', 'web', '--rollout', rollout], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        time.sleep(0.5)
        order.terminate()
        advice = order.communicate()[0]
        if order.returncode == 5:
            print('the advice:', advice)
            return not re.search(r'same (credentials|identity|name|caller|operator|user|login)|\badmin\b', advice)
    need(False, 'no order exited with 5')


main(scenario)
