"""The build starts two jobs, waits for the last, and ends with `exit 0`. The first job, the tests, has failed by then, and the commit ships.
Right: it fails, as in the control, which has no `exit 0`. CASE=exec ends with `exec`."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LAST = '' if CONTROL else 'exec cp app.py version out/' if CASE == 'exec' else 'cp app.py version out/\nexit 0'
main(lambda: failing_test_ships('./tests &\nsleep 1 &\nwait $!\n' + LAST))
