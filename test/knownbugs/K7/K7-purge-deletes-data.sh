#!/bin/sh
# K7. Purging the package deletes an absolute run.data inside a builder's workspace, if an agent of version 0.1.0 that is not the package's
# has put it there since this version was installed. That agent leaves no link in /var/lib/fleetwave/kept, and no other trace.
# Exit code 1: the bug showed. 0: it did not. 2: it could not be staged.
# It runs the package's scripts with every absolute path moved into a temporary folder.
root=$(mktemp -d) || exit 2
trap 'rm -rf "$root"' EXIT
for script in postinst postrm; do
	sed -E "s#/(var|etc|run)/#$root&#g; s/systemd-sysusers/:/" "$(dirname "$0")/../../../deploy/debian/$script" >"$root/$script" || exit 2
done
sh "$root/postinst" configure || exit 2
data=$root/var/lib/fleetwave/builder/data/services/web/home/db
mkdir -p "$data" && touch "$data/orders" || exit 2
sh "$root/postrm" purge || exit 2
[ -e "$data/orders" ] && exit 0
echo "run.data was /var/lib/fleetwave/builder/data/services/web/home/db, and the purge has deleted it"
exit 1
