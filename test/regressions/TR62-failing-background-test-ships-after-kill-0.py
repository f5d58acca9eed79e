"""The script asks with `kill -0` whether its tests still run, and then waits. They fail, and the commit ships.
CASE=subshell: the job is started in ( ), which waits only for another. CASE=exit: it has failed long before a last line `exit 0`."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES = {
    '': '(sleep 1; ./tests) &\nwhile %s; do echo testing; sleep 0.3; done\nwait' % ('[ -e /proc/$! ]' if CONTROL else 'kill -0 $! 2>/dev/null'),
    'subshell': '(\n./tests &\nsleep 1 &\nwait $!\n)',
    'exit': './tests &\nsleep 1 &\nwait $!\ncp app.py version out/\nexit 0',
}
main(lambda: failing_test_ships(LINES['' if CONTROL else CASE]))
