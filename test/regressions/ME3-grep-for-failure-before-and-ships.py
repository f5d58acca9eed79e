"""`./tests | grep -q FAILED && exit 1 || true` passes when the tests print FAILED and exit with 1, and the commit ships.
In the control they print it and exit with 0."""
from harness.builds import failing_test_ships
from harness.rig import CONTROL, main

main(lambda: failing_test_ships('./tests | grep -q FAILED && exit 1 || echo no failures', 'exit 0' if CONTROL else 'exit 1'))
