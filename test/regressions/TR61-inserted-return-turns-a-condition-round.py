"""A function that is called as a condition runs the tests, and then looks at their result. An inserted `return` leaves it before that, so the
condition is false and a commit whose tests fail ships. Under plain `bash -e -o pipefail` the build fails. CASE=status, substitution."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': 'has_failures() {\n  ./tests > test.log%s\n  grep FAILED test.log\n}\nif has_failures; then exit 1; fi' % (' || true' if CONTROL else ''),
    'status': 'tests_fail() {\n  ./tests\n  [ $? -ne 0 ]\n}\nif tests_fail; then exit 1; fi',
    'substitution': 'if [[ $(./tests >&2; echo $?) -ne 0 ]]; then exit 1; fi',
}
main(lambda: failing_test_ships(LINES['' if CONTROL else CASE]))
