# TR13. A commit that is landed again ships without its change

Found by a tester (a model), in "trains".

## How it showed

B waited for the held A. It was reverted and landed again. `where` called the new commit live, and no host had its change.

## Cause

The judge listed the ways in which a reverted commit might have been out, and missed a need. So B was still undone in trees that had its revert.

## Fix

The list no longer decides: see [TR6](TR6-a-commit-ships-after-its-revert-was-seen.md).

## Cost

None.

## Test

`TestADependantThatIsRevertedAndLandedAgainKeepsItsChange` in internal/control/state.
