"""`if ./tests | grep -q FAILED; then exit 1; fi` passes when the tests print FAILED and exit with 1, and the commit ships. CASE=not, echo.
The control greps a file instead of a pipe."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': 'if ./tests 2>&1 | tee test.log | grep -q FAILED; then exit 1; fi',
    'not': '! ./tests | grep FAILED',
    'echo': 'if echo "$(./tests)" | grep FAILED; then exit 1; fi',
}
main(lambda: failing_test_ships('./tests > test.log || true\nif grep -q FAILED test.log; then exit 1; fi' if CONTROL else LINES[CASE]))
