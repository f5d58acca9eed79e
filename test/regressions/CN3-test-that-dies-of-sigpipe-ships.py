"""In `./tests | tee log`, tests that die of SIGPIPE on a socket of their own count as passed, although tee read to the end. The commit ships.
Right: the build fails, as it does for any other signal."""
from harness.builds import failing_test_ships
from harness.rig import CONTROL, PYTHON, main

DEATH = 'a.send(b"x")' if not CONTROL else 'os.kill(os.getpid(), signal.SIGALRM)'
main(lambda: failing_test_ships('./tests | tee test.log', f"exec {PYTHON} -c 'import os, signal, socket; "
     f"signal.signal(signal.SIGPIPE, signal.SIG_DFL); a, b = socket.socketpair(); b.close(); {DEATH}'"))
