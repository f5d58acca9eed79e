#!/usr/bin/env bash
# Builds Fleetwave itself at commits that are a known distance apart, to give to `fleetwave-lab delta`. Only commits that
# change the program are counted. Needs Go, this repository's history, and 1.2 GB of disk.
#
#   DIR/history-P-D    the program as it was D commits before place P; history-P-0 is the newest of each place
set -euo pipefail
newest=9f67a15
places=(0 61 122)
distances=(0 1 7 15 40)

mkdir -p "${1:?usage: history-pairs.sh DIR}"
out=$(realpath "$1")
cd "$(git rev-parse --show-toplevel)"
mapfile -t commits < <(git rev-list --first-parent $newest -- 'cmd/fleetwave/*.go' 'internal/*.go' ':!internal/lab' ':!*_test.go')
for place in "${places[@]}"; do
	for distance in "${distances[@]}"; do
		program=$out/history-$place-$distance
		[ -f "$program" ] && continue
		mkdir "$out/checkout"
		git archive "${commits[place + distance]}" | tar -xC "$out/checkout"
		CGO_ENABLED=0 go build -C "$out/checkout" -trimpath -ldflags=-compressdwarf=false -o "$program" ./cmd/fleetwave
		rm -r "$out/checkout"
	done
done
