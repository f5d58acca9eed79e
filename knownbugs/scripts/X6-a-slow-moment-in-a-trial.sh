#!/bin/sh
# The canaries are slow for a moment during the trial of a commit that fails every request. No incident must be shown.
# Usage: SCRIPT PATH/TO/fleetwave.
exec "$(dirname "$0")/../../check/trains/run.py" "$1" --only slow-moment-in-a-trial
