#!/bin/sh
# A majority of controllers that reaches no store must still end a rollout in time, and roll back.
# Usage: F4-last-store.sh PATH/TO/fleetwave. It needs root, and the folder test/check/fleet, whose README says what else.
# It exits with 1 if the bug showed, with 0 if it did not, and with 2 if the harness failed.
TMPDIR=$(mktemp -d) || exit 2
export TMPDIR
trap 'rm -rf "$TMPDIR"' EXIT
"$(dirname "$0")/../../check/fleet/run.py" "$1" --only last-store last-store-withdrawal rollback-without-stores
