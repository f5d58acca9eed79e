"""A function that checks its tests by PIPESTATUS sees a pass, and the commit ships. Under bash alone the script fails.
CASE=second: the tests are the pipeline's second command, and pipefail stays on. The control has the same lines outside a function."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

OPTIONS, CHECK = {
    '': ('set +e +o pipefail', './tests | tee test.log; [ "${PIPESTATUS[0]}" -eq 0 ] || exit 1'),
    'second': ('set +e', 'cat version | ./tests | tee test.log; [[ ${PIPESTATUS[1]} -eq 0 ]] || exit 1'),
}[CASE]
main(lambda: failing_test_ships(f'{OPTIONS}\n' + (CHECK if CONTROL else f'check() {{ {CHECK}; }}\ncheck')))
