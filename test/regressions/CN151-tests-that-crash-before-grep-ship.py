"""The build has the manual's own line, `if ./tests | grep FAILED`. The tests crash without printing that word, and the commit ships.
Right: the script ends. In the control they print it before they crash. CASE=not uses `!`, and CASE=log a file in place of the pipe."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES = {'': 'if ./tests | grep BROKEN; then exit 1; fi',
         'not': '! ./tests | grep -q BROKEN',
         'log': 'if ./tests >log && grep BROKEN log; then exit 1; fi'}[CASE]
main(lambda: failing_test_ships(LINES, ('echo BROKEN; exit ' + ('0' if CASE == 'log' else '2')) if CONTROL else 'kill -SEGV $$'))
