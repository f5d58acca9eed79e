# TR6. A commit ships after its revert was seen

Found by a tester (a model), in "trains".

## How it showed

X was built behind a freeze, and reverted. After the thaw it went to every host while the revert was being built.

## Cause

A reverted commit was left out only if it had been held or had failed. One inside a merge never was.

## Fix

A commit that is reverted before it is live is always out until its revert. Part of a merge cannot be left out, so a tree with the merge and without that revert may not ship.
Such a tree may still be built: stopping it altogether would leave a failing revert with no parent to be compared with.

A revert that changes nothing under `paths` gets no build, so the old rule stays for it. The commit that really undid the change would otherwise wait for ever.

## Cost

Without `source.hold`, the commits between the two wait for the build of the revert. With it, they are built again.

## Test

`TestACommitWhoseRevertHasBeenSeenDoesNotSetOut` in internal/control/state.
