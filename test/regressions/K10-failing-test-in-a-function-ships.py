"""A failing test before a pipe inside a shell function is missed, and the commit ships. CASE=and, argument, assignment, background, redirect.
Right: the build fails."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': 'check() { ./tests | tee test.log; }\ncheck',
    'and': 'check() { ./tests && echo passed; echo done; }\ncheck',
    'argument': 'echo "tests: $(./tests)"',
    'assignment': 'summary=$(./tests | tail -n 1)',
    'redirect': './tests &>test.log && echo passed',  # Where sh is dash, &> makes a background job.
    'background': './tests &\nwait',
}
main(lambda: failing_test_ships('./tests | tee test.log' if CONTROL else LINES[CASE]))
