#!/bin/sh
# A commit that fails every request meets an outage of the traffic on its canaries. It must be reverted soon after the outage.
# Usage: SCRIPT PATH/TO/fleetwave. This has failed once in ten runs, on a very busy machine.
exec "$(dirname "$0")/../../check/trains/run.py" "$1" --only bad-build-in-a-traffic-outage
