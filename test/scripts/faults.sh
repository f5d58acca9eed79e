#!/usr/bin/env bash
# Plays fault scenarios on real processes, and exits with 1 if any fails. Run it as root, after `make build`.
# Usage: test/scripts/faults.sh [NAME...], which are in scenarios/faults; by default all of them.
# $JOBS of them run at once, each on about eight cores. $DATA is where their nodes keep files.
set -euo pipefail
cd "$(dirname "$0")/../.."

if [ $# = 0 ]; then
	set -- $(basename -s .yaml scenarios/faults/*.yaml)
fi

play() {
	local out=out/faults/$1
	rm -rf "$out" && mkdir -p "$out"
	if bin/fleetwave-lab run "scenarios/faults/$1.yaml" --out "$out" ${DATA:+--data "$DATA"} >"$out/run.log" 2>&1; then
		echo "$1: ok after $SECONDS s"
	else
		echo "$1: FAILED after $SECONDS s, see $out/run.log"
		return 1
	fi
}
export -f play

printf '%s\n' "$@" | xargs -n 1 -P "${JOBS:-$((($(nproc) + 7) / 8))}" bash -c 'play "$1"' bash || {
	echo "not every scenario passed"
	exit 1
}
echo "all $# scenarios passed"
