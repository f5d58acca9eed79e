"""A build starts a server and its tests in the background, waits for the tests, and kills the server. The tests die of SIGKILL, as when
memory runs out, and the commit ships. CASE=timeout: the only "kill" is timeout's --kill-after, and the tests hang.
CASE=bare: `wait` names no job, and the "kill" is in a trap. CASE=after: it follows the kill. In the control they exit with 1."""
from harness.builds import failing_test_ships
from harness.rig import CASE, CONTROL, main

LINES, FAILURE = {
    '': ('sleep 100 &\nserver=$!\n./tests &\nwait $!\nkill $server', 'kill -9 $$'),
    'bare': ("trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n./tests &\nwait", 'kill -9 $$'),
    'after': ('sleep 100 &\nserver=$!\n./tests &\nsleep 1\nkill $server\nwait', 'kill -9 $$'),
    'timeout': ('timeout --kill-after=1 2 ./tests &\nwait $!', 'trap "" TERM; sleep 20'),
}[CASE]
main(lambda: failing_test_ships(LINES, 'exit 1' if CONTROL else FAILURE))
