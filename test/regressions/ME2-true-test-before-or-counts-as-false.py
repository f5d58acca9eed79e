"""`[ -z "$(grep skip-tests version)" ] || skip=yes` sets skip although the test is true, since grep has found nothing. The tests are left
out, and a commit that breaks them ships. The control has sed in place of grep."""
from harness.builds import failing_test_ships
from harness.rig import CONTROL, main

FIND = 'sed -n /skip-tests/p version' if CONTROL else 'grep skip-tests version'
main(lambda: failing_test_ships(f'skip=no\n[ -z "$({FIND})" ] || skip=yes\nif [ $skip = no ]; then ./tests; fi'))
