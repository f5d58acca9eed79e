"""A build retries a check with `&& break || sleep 1`, in a loop that has no other `break`, but a `continue` or, with CASE=return, a `return 1`.
Every try fails, and the commit ships. Right: it fails, as in the control, whose loop lacks that line."""
from harness.builds import crashing_check_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': 'for i in 1 2 3; do if [ -e busy ]; then continue; fi; ./check && break || sleep 1; done',
    'return': 'try() { for i in 1 2 3; do [ -x check ] || return 1; ./check && break || sleep 1; done; }; try',
}


def scenario():
    return crashing_check_ships('for i in 1 2 3; do ./check && break || sleep 1; done' if CONTROL else LINES[CASE])


main(scenario)
