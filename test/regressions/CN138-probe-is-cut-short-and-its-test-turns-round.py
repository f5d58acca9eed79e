"""A test's substitution runs the tests and then greps their log, with 2>/dev/null. An inserted exit skips the grep, so the text is empty,
and the commit ships. Under bash alone, and at f01be174, the build fails. CASE=cat: the last command is cat. The control has no 2>/dev/null."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LOOK = 'cat test.log | grep FAILED' if CASE == 'cat' else 'grep FAILED test.log' + ('' if CONTROL else ' 2>/dev/null')
main(lambda: failing_test_ships(f'if [ -n "$(./tests >test.log; {LOOK})" ]; then exit 1; fi'))
