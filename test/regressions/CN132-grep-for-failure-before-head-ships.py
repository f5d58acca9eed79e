"""`if ./tests | grep FAILED | head; then exit 1; fi` is false when the tests fail, and the commit ships. CASE=function: a function that greps
their log, before `&& exit 1 ||`, which fails the build under bash alone and in 0.3.0. The control has no `| head`."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': 'if ./tests | grep FAILED | head -n 20; then exit 1; fi',
    'function': 'has_failures() { ./tests >test.log; grep FAILED test.log; }\nhas_failures && exit 1 || echo clean',
}
main(lambda: failing_test_ships(LINES[''].replace(' | head -n 20', '') if CONTROL else LINES[CASE]))
