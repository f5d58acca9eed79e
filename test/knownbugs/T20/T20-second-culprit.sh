#!/bin/sh
# T20. Without canaries a second culprit is never named.
# Usage: T20-second-culprit.sh PATH/TO/fleetwave [--control]. It needs root, as test/check/trains/README.md says.
# Exit code 1: the bug showed. 0: it did not. 2: the harness failed. With --control the trigger is left out.
binary=$1
shift
exec "$(dirname "$0")/../../check/trains/run.py" "$binary" --jobs 3 --only second-culprit-without-canaries "$@"
