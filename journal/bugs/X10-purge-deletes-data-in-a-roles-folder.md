# X10. A purge deletes an absolute `run.data` that is inside a role's folder

Open. It is what [X-purge](X-purge-deletes-programs-files.md) has left.

## How it showed

By reading, and then with the package's script on a temporary folder. With `data: /var/lib/fleetwave/agent/db`, purging the package deletes the program's files.

## Cause

The script knows no service's settings. In a role's folder it spares only `volumes` and the programs' homes.

## Fix

None has been tried. A host could refuse such a path, or the script could delete only the names that Fleetwave uses.

## Tests

`knownbugs/run X10`.
