"""An operator sets a variable from a to b, and another sets it to c. The first applies a copy that still has a, and takes back c with no refusal.
Right: it is refused without --take-back, as the copy with b is."""
from harness.orders import operator, service, stored
from harness.rig import CONTROL, apply, main, show, start_fleet, write


def scenario():
    start_fleet()
    other = operator('second')
    file = lambda value: service(f', env: {{POOL: {value}}}')
    apply(file('a')), apply(file('b')), apply(file('c'), *other)
    write('older.yaml', file('b' if CONTROL else 'a'))
    show('apply', 'older.yaml')
    return stored()['run']['env']['POOL'] != 'c'


main(scenario)
