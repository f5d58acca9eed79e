"""The very same `limits set --host 100 --key K`, repeated after somebody has set another cap, is refused as "a different order".
Right: it gets the first answer."""
from harness.rig import CONTROL, main, must_fw, show, start_fleet


def scenario():
    start_fleet()
    order = 'limits', 'set', '--host', '100', '--key', 'job'
    must_fw(*order)
    if not CONTROL:
        must_fw('limits', 'set', '--wan', '500')
    return show(*order)[0] != 0


main(scenario)
