#!/bin/sh
# X10. Purging the package deletes an absolute run.data that lies inside a folder that Fleetwave fills itself, if only version 0.1.0 has used it.
# That version left no link in /var/lib/fleetwave/kept. The folder here does not belong to a service's own user, as with run.user: root.
# Exit code 1: the bug showed. 0: it did not. 2: it could not be staged.
# It runs the package's script with every absolute path moved into a temporary folder.
root=$(mktemp -d) || exit 2
trap 'rm -rf "$root"' EXIT
data=$root/var/lib/fleetwave/agent/data/services/db
mkdir -p "$data" && touch "$data/orders" || exit 2
sed -E "s#/(var|etc|run)/#$root&#g" "$(dirname "$0")/../../deploy/debian/postrm" >"$root/postrm" || exit 2
sh "$root/postrm" purge || exit 2
[ -e "$data/orders" ] && exit 0
echo "run.data was /var/lib/fleetwave/agent/data/services/db, and the purge has deleted it"
exit 1
