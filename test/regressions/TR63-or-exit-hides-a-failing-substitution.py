"""`test -z "$(./tests ...)"` fails the build if ./tests fails. With `|| exit 1` after it the commit ships.
CASE=function: the same line, with nothing after it, ends a function."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINE = 'test -z "$(./tests >&2)"'  # Like `gofmt -l`, which reports a syntax error on stderr and exits with 2.
main(lambda: failing_test_ships(LINE if CONTROL else f'lint() {{\n  {LINE}\n}}\nlint' if CASE else LINE + ' || exit 1'))
