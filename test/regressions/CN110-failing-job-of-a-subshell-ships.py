"""A background test that is started in a pipeline's loop fails, and the commit ships. CASE=subshell, logged.
Right: the build fails, or `apply` refuses the script."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': 'ls tests* | while read t; do ./$t & done\nwait',
    'subshell': '(cd . && ./tests &)\nwait',
    'logged': 'start() { ./tests & }\nstart | tee test.log\nwait',
}
main(lambda: failing_test_ships('for t in tests*; do ./$t & done\nwait' if CONTROL else LINES[CASE]))
