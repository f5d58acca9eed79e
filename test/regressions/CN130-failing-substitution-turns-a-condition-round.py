"""The script stops if the tests' output has FAILED. The tests print that and exit with 1, so the inserted check makes the true condition false,
and the commit ships. Under bash alone the build fails. CASE=process, and CASE=posix, which 0.3.0 gets right. The control's tests exit with 0."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

CONDITION = {
    '': 'grep -q FAILED <<<"$(./tests)"',
    'process': 'grep FAILED <(./tests)',
    'posix': 'expr "$(./tests)" : ".*FAILED"',
}[CASE]
main(lambda: failing_test_ships(f'if {CONDITION}; then exit 1; fi', 'exit 0' if CONTROL else 'exit 1'))
