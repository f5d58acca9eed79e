#!/usr/bin/env bash
# Runs many idle services on one host of a local fleet, and prints what its agent and its supervisors use. The programs are not counted.
# Each is examples/hello, with a front and the default health check. Run it after `make build`.
# Usage: scripts/idle-host.sh [SERVICES [SECONDS]]
set -euo pipefail
cd "$(dirname "$0")/.."
fleetwave=${FLEETWAVE:-$PWD/bin/fleetwave} services=${1:-50} seconds=${2:-60}

if [ -z "${IDLE_HOST_DIR:-}" ]; then
	IDLE_HOST_DIR=$(mktemp -d) && export IDLE_HOST_DIR
	trap 'rm -rf "$IDLE_HOST_DIR"' EXIT
	chmod 755 "$IDLE_HOST_DIR"
	CGO_ENABLED=0 go build -o "$IDLE_HOST_DIR/build/hello" examples/hello/main.go
	"$fleetwave" dev --hosts 1 --dir "$IDLE_HOST_DIR/fleet" -- scripts/idle-host.sh "$@" | grep '^idle '
	exit
fi

dir=$IDLE_HOST_DIR host=us-east-1
for i in $(seq "$services"); do
	cat >"$dir/$i.yaml" <<-EOF
		name: idle-$i
		hosts: {region: us-east}
		run: {command: ./hello, listen: ":$((8800 + i))", health: {http: /healthz}}
		rollout: {bake: 0s}
	EOF
	"$fleetwave" apply "$dir/$i.yaml"
done
seq "$services" | xargs -P 4 -I{} "$fleetwave" ship "$dir/build" --service idle-{}
sleep 30

# sum FILE FIELD PID... adds up a field of a file in /proc.
sum() { for pid in "${@:3}"; do cat "/proc/$pid/$1"; done | awk -v field="$2:" '$1 == field { n += $2 } END { print n }'; }
nanoseconds() { for pid; do cat "/proc/$pid"/task/*/schedstat; done | awk '{ n += $1 } END { printf "%.0f", n }'; }
measure() {
	local pids before
	mapfile -t pids < <(pgrep -f "$2")
	before=$(nanoseconds "${pids[@]}")
	sleep "$seconds"
	echo "idle $1: processes=${#pids[@]} threads=$(sum status Threads "${pids[@]}")" \
		"private_mb=$(($(sum status RssAnon "${pids[@]}") * 1024 / 1000000))" \
		"millicores=$((($(nanoseconds "${pids[@]}") - before) / seconds / 1000000))"
}
agent="^[^ ]*fleetwave agent .*$dir/fleet/.*$host" supervisors="^fleetwave supervisor serve $dir/fleet/.*$host"
measure agent "$agent" &
measure supervisors "$supervisors" &
measure host "$agent|$supervisors"
wait
