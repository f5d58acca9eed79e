#!/bin/sh
# Prints corvane.yaml with 1/N of its racks and of its struck hosts, for checking the simulator's resolution.
#
#   test/scripts/shrink.sh N [cold|pushes|commits]      # with only the first step, the first two, or the last
set -eu
case ${2:-} in
cold) keep='/^faults/,$d; /- commits/d; /name: ranker/d; 0,/- ship/{//d}' ;;
pushes) keep='/- commits/d; /name: ranker/d' ;;
commits) keep='/^faults/,$d; /- ship/d' ;;
*) keep='' ;;
esac
sed "$keep" scenarios/corvane.yaml | N=$1 perl -pe 's/(racks: |role: host, count: )(\d+)/$1 . (int($2 \/ $ENV{N} + 0.5) || 1)/e'
