"""Every try of `./check && break || sleep 1` fails, in a loop that first waits for something in an inner loop with a `break` of its own.
The commit ships. Right: the build fails, as in the control, which has no inner loop."""
from harness.builds import crashing_check_ships
from harness.rig import CONTROL, main


def scenario():
    inner = '' if CONTROL else 'for j in 1 2; do if test -e version; then break; fi; done'
    return crashing_check_ships(f'for i in 1 2 3; do\n{inner}\n./check && break || sleep 1\ndone')


main(scenario)
