"""`./tests | grep -q FAILED || passed=yes` takes its right side when the tests print FAILED and exit with 1, and the commit ships.
CASE=loud has no -q, and CASE=while has the pipe as a loop's condition. In the control they print it and exit with 0."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': 'passed=no\n./tests | grep -q FAILED || passed=yes\n[ $passed = yes ]',
    'loud': 'passed=no\n./tests | grep FAILED || passed=yes\n[ $passed = yes ]',
    'while': 'n=0\nwhile ./tests | grep -q FAILED; do n=$((n + 1)); [ $n -lt 3 ] || exit 1; done',
}
main(lambda: failing_test_ships(LINES[CASE], 'exit 0' if CONTROL else 'exit 1'))
