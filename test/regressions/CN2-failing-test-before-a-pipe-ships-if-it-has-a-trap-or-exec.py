"""A failure before a pipe is missed if that part sets an EXIT trap to clean up, and the commit ships. CASE=exec, function.
Right: the build fails."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

TRAP = '' if CONTROL else '''trap 'rm -rf "$scratch"' EXIT;'''
LINES = {
    '': f'{{ scratch=$(mktemp -d); {TRAP} ./tests; }} 2>&1 | tee test.log',
    'function': f'check() {{ scratch=$(mktemp -d); {TRAP} ./tests; }}\ncheck | tee test.log',
    'exec': f'{{ cd .; {"" if CONTROL else "exec"} ./tests; }} | tee test.log',
}
main(lambda: failing_test_ships(LINES[CASE]))
