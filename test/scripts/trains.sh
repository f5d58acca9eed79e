#!/usr/bin/env bash
# Compares train policies in the simulator. LAB is fleetwave-lab, built at a commit that journal/trains.md names.
#
#   test/scripts/trains.sh staging|faults|long|shapes [LAB]
#
# For each variant of a scenario it prints the medians of five seeds (eleven for shapes), and the worst p99.
set -euo pipefail
lab=${2:-bin/fleetwave-lab}
seeds=5
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# variant NAME FILE SED-SCRIPT FLAGS...
variant() {
	sed -E "$3" "scenarios/$2.yaml" >"$work/s.yaml"
	for seed in $(seq $seeds); do
		rm -rf "$work/out"
		"$lab" sim "$work/s.yaml" --seed "$seed" --out "$work/out" "${@:4}" >/dev/null 2>&1 || echo "$1: seed $seed is not ok" >&2
		cat "$work/out/result.json"
	done | jq -rs --arg name "$1" 'def median(f): map(f) | sort | .[length / 2 | floor];
		map(.steps[-1]) | "\($name): p50 \(median(.merge_to_healthy_s.p50)) p99 \(median(.merge_to_healthy_s.p99))"
		+ " worst \(map(.merge_to_healthy_s.p99) | max) rolled back \(median(.rolled_back)) culprits \(map(.culprits))"'
}

small=(--rack-hosts 2 --pieces 128)
fresh='s/\{kind: relink[^}]*\}/{kind: fresh}/'
stream='s/gaps_s: .*/mean_gap_s: 3/; s/count: 40/count: 80/; s/25: \{kind: build_fails\}/45: {kind: crash_after, s: 2}/'
corvane='/- ship/d; /^faults/,$d; s/racks: ([0-9])[0-9]+/racks: \1/'
case $1 in
staging)
	variant peak-commits peak-commits ''
	variant "4 s to fetch" peak-commits "$fresh" "${small[@]}"
	variant "10 s to fetch" peak-commits "$fresh; s/host_mbit: 100/host_mbit: 40/" "${small[@]}"
	variant "20 s to fetch" peak-commits "$fresh; s/host_mbit: 100/host_mbit: 20/" "${small[@]}"
	variant "corvane's commits" corvane "$corvane" "${small[@]}"
	;;
shapes)
	seeds=11
	variant "corvane's commits" corvane "$corvane" "${small[@]}"
	variant "few commits" corvane "$corvane; s/mean_gap_s: 5.8/mean_gap_s: 40/; s/count: 100/count: 30/" "${small[@]}"
	variant "slow disks" corvane "$corvane; s/disk_mb_s: 2000/disk_mb_s: 500/" "${small[@]}"
	variant "long builds" corvane "$corvane; s/build_s: 30/build_s: 120/" "${small[@]}"
	short='s/size_mb: 10000/size_mb: 4000/; s/bake_s: 40/bake_s: 10/; s/\[1, 10, 100\]/[5, 20, 50, 100]/; s/build_s: 30/build_s: 12/'
	variant "four short waves" corvane "$corvane; $short" "${small[@]}"
	variant peak-commits peak-commits '' "${small[@]}"
	variant "4 s to fetch" peak-commits "$fresh" "${small[@]}"
	variant thin-store-link thin-store-link ''
	;;
faults)
	variant bad-commits bad-commits ''
	for after in 2 6 20; do
		variant "fixed after $after" bad-commits "$stream; s/fixed_after: 6/fixed_after: $after/" "${small[@]}"
	done
	;;
long)
	# Corvane's times, with which a train carries some twenty commits.
	long='s/mean_gap_s: 3/mean_gap_s: 5.8/; s/count: 80/count: 160/; s/45: /90: /; s/build_s: 5/build_s: 10/; s/bake_s: 5/bake_s: 40/'
	for after in 2 10 50; do
		variant "long bakes, fixed after $after" bad-commits \
			"$stream; $long; s/deadline_s: 180/deadline_s: 900/; s/fixed_after: 6/fixed_after: $after/" --rack-hosts 1 --pieces 32
	done
	;;
esac
