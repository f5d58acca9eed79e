#!/bin/sh
# ci-ship.sh PATH SERVICE PIPELINE_ID ships a build from CI, and exits as `fleetwave ship` does: 0 if it succeeded, 3 if it
# was rolled back, 4 if it was refused, 5 if that is unknown. A second run with the same id and files follows the first one's rollout.
set -eu
FLEETWAVE_IDENTITY=$(mktemp -d)
export FLEETWAVE_IDENTITY
trap 'rm -rf "$FLEETWAVE_IDENTITY"' EXIT
printf %s "$FLEETWAVE_CREDENTIALS" | base64 -d | tar -C "$FLEETWAVE_IDENTITY" -xz

code=
for _ in 1 2 3; do
	fleetwave ship "$1" --service "$2" --key "$2-$3" && exit
	latest=$?
	# That a later try was refused says nothing of an earlier one. Only the rollout's ending does.
	[ "$code" = 5 ] && [ $latest != 3 ] || code=$latest
	[ "$code" = 5 ] || break # 5 means that the outcome is unknown, and a retry with the same key is safe
done
exit "$code"
