"""A retry loop that leaves by `&& return` passes although every try has failed, and the commit ships. With `&& break` it fails."""
from harness.builds import failing_test_ships
from harness.rig import CONTROL, main

main(lambda: failing_test_ships('retry() {\n  for try in 1 2 3; do\n    "$@" && %s\n    sleep 0.1\n  done\n}\nretry ./tests' % ('break' if CONTROL else 'return')))
