"""Repeating `token create --key K` after its token has expired exits with 5, "it is unknown whether the order was carried out ... repeat it", every time.
Right: the first answer, or a clear refusal. CASE=apply repeats an `apply` after its service has been deleted."""
import time

from harness.orders import service
from harness.rig import CASE, CONTROL, main, must_fw, show, start_fleet, write


def scenario():
    start_fleet()
    write('service.yaml', service())
    order = ('apply', 'service.yaml') if CASE else ('token', 'create', '--role', 'view', '--ttl', '1h' if CONTROL else '2s')
    must_fw(*order, '--key', 'job')
    if CASE and not CONTROL:
        must_fw('delete', 'web', '--reason', 'done')
    time.sleep(3)
    must_fw('limits', 'set', '--host', '0')  # Any order moves the fleet's clock on.
    return all([show(*order, '--key', 'job')[0] == 5 for _ in range(2)])


main(scenario)
