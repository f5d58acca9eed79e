"""`./tests | tee log || exit 1` passes when the tests fail, and the commit ships. Without `|| exit 1` it fails. CASE=if, group.
Right: a failure before a pipe counts wherever the pipeline stands, as under `bash -e -o pipefail`."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': './tests | tee test.log || { echo "the tests have failed"; exit 1; }',
    'if': 'if ! ./tests | tee test.log; then exit 1; fi',
    'group': '(cd . && ./tests 2>&1 | tee test.log) || exit 1',
}
main(lambda: failing_test_ships('./tests | tee test.log' if CONTROL else LINES[CASE]))
