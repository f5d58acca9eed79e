"""In `[ -n "$SKIP_TESTS" ] || ./tests && touch passed`, failing tests are taken for the condition of an `if`, and the commit ships. CASE=between.
Right: only the `[ ... ]` may fail. A failure of any other command before && fails the build."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': ('[ -n "$SKIP_TESTS" ] || ./tests && touch passed', 'false || ./tests && touch passed'),
    'between': ('[ -x tests ] && ./tests >report && [ -s report ]', '[ -x tests ] && ./tests >report && cat report'),
}
main(lambda: failing_test_ships(LINES[CASE][CONTROL]))
