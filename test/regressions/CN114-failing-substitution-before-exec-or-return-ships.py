"""A failure in $(...) is missed if its statement does not come back: here the script ends with `exec`. CASE=case: a `case` that returns.
Right: the build fails, as it does without `exec`."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': 'exec env REPORT="$(./tests)" cp app.py version out/',
    'case': 'check() { case $(./tests) in *SKIPPED*) return 1;; *) return 0;; esac; }\ncheck',
}
main(lambda: failing_test_ships(LINES[''].removeprefix('exec ') if CONTROL else LINES[CASE]))
