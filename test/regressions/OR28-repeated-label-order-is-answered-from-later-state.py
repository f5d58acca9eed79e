"""A repeated `hosts label --set tier=web --key K` is answered with the labels of a later order: it succeeds, and says tier=db.
Right: a repeat gets the first answer."""
from harness.orders import answer
from harness.rig import CONTROL, main, must_fw, start_fleet


def scenario():
    start_fleet()
    order = 'hosts', 'label', 'us-east-1', '--set', 'tier=web', '--key', 'job'
    first = answer(*order)['labels']
    if not CONTROL:
        must_fw('hosts', 'label', 'us-east-1', '--set', 'tier=db')
    second = answer(*order)['labels']
    print('the first answer:', first, 'and the repeat:', second)
    return first != second


main(scenario)
