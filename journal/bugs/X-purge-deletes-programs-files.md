# X-purge. Purging the package deleted programs' own files

Partly fixed: see [X10](X10-purge-deletes-data-in-a-roles-folder.md).

## How it showed

Found by reading. A purge deleted programs' home folders, and an absolute `run.data` such as `/var/lib/fleetwave/db`.

## Cause

The script deleted everything under `/var/lib/fleetwave` but the volumes.

## Fix

It deletes only within the roles' own folders, and spares the homes there. An absolute `run.data` *inside* a role's folder was still deleted, which is X10.

## Cost

A purge leaves homes that are not empty.

## Tests

`TestThePackageUnderARealSystemd`, in its last step.

## Attacked

Somebody else read the changed step, and saw it fail with the old script.
