"""With the IFS of bash's usual "strict mode", `kill -0` is taken for a kill, and the background test's failure is forgotten.
Right: the build fails, as it does without that IFS."""
from harness.builds import failing_test_ships
from harness.rig import CONTROL, main

LINES = 'set -euo pipefail\n' + ('' if CONTROL else "IFS=$'\\n\\t'\n") + './tests &\nwhile kill -0 $! 2>/dev/null; do sleep 0.2; done\nwait'
main(lambda: failing_test_ships(LINES))
