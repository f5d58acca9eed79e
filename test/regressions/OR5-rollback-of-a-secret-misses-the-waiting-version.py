"""`rollback --secret` just after a mistaken `secret set` takes hosts back to the revoked version 1, and the mistaken version 3 then rolls out all the same.
Right: version 3 is cancelled and hosts keep version 2, or the order is refused."""
import time

from harness.orders import WITH_SECRET, change_secret, served, service, set_secret, ship
from harness.rig import CONTROL, apply, main, show, start_fleet


def scenario():
    hosts = start_fleet()
    set_secret('revoked'), apply(service(WITH_SECRET)), ship(1)
    change_secret('good')
    time.sleep(3)
    (change_secret if CONTROL else set_secret)('mistake')
    code, _ = show('rollback', 'web', '--secret', 'db')
    seen, end = [], time.time() + 14
    while time.time() < end:
        if (value := served(hosts[:1], '/env/PASSWORD')) != seen[-1:]:
            seen += value
        time.sleep(0.1)
    print('the first host had', seen)
    return code == 0 and ('revoked' in seen or seen[-1] == 'mistake')


main(scenario)
