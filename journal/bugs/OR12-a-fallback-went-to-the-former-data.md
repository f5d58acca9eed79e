# OR12. A host's fallback went to the former data folder

Found by a tester (a model), in "orders".

## How it showed

After a change of `run.data` and three crashes, the host served the old folder, and confirmed writes there.

## Cause

The fallback was any good release with another id.

## Fix

A fallback must have the stable release's data, writable mounts, user and ports, or there is none. A host that is cut off applies the same rule to the releases that it remembers. To give the old build the present folder was considered, but its command may name the old one.

## Cost

Until the next success after such a change, a crashing program is only restarted.

## Tests

`state.TestGoingBackMovesNoDataUserOrPort`, `reconcile.TestAHostThatIsCutOffReturnsToNoFormerDataUserOrSecret`.
