#!/bin/sh
# Keeps a service's secrets in step with an outside store. Run it as an admin, from a timer or from the store's own hook:
#
#   sync.sh SERVICE COMMAND NAME...
#   sync.sh secrets 'vault kv get -field="$1" kv/secrets' api-keys signing-key
#
# COMMAND prints the value of the secret whose name is $1. Only a new value rolls out, so one that was rolled back stays out.
set -eu
[ $# -ge 3 ] || { echo "usage: $0 SERVICE COMMAND NAME..." >&2; exit 2; }
service=$1 fetch=$2
shift 2

# The values stay in memory, where only this user can read them.
values=$(mktemp -d -p "${XDG_RUNTIME_DIR:-/dev/shm}")
trap 'rm -rf "$values"' EXIT
trap 'exit 1' HUP INT TERM

# Read them all first, and not through a pipe. A store that fails halfway then changes nothing.
for name; do
	if ! sh -ec "$fetch" sh "$name" >"$values/$name" || [ ! -s "$values/$name" ]; then
		echo "cannot read $name from the store, so no secret was set" >&2
		exit 1
	fi
done
for name; do
	fleetwave secret set "$service" "$name" <"$values/$name"
done
