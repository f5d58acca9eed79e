# CN74. An unfetched submodule or LFS pointer ships if the build writes there

Found by a tester (a model), in "connectors-2".

## How it showed

A build put settings into an empty submodule, or compressed a pointer in place, and went live.

## Cause

Any change counts as a fetch. Where git-lfs is installed, the checkout itself also left the folder that is taken as the sign of one.

## Fix

Only the second is fixed: the checkout runs without that filter. The first is open. A build may fill a submodule by copying from a cache, which makes the same calls as copying settings there, and the builder has no login with which to learn the submodule's files. A pointer's hash could be checked, but not once a build has fetched the file by other means and then transformed it.

## Cost

None.

## Test

`TestTheMachinesLFSFilterStaysOutOfACheckout` in internal/builder. The script still shows the rest.

## Later

The LFS form is fixed. If a build reads a pointer before it writes there, and git-lfs has not run, a file of up to 16 KB in that place must have the pointer's hash. The cost: a build that reads the pointer, fetches the file by other means and then changes it in place is refused. Test: `TestAPlaceholderNeverShipsInPlaceOfItsFiles`.
The submodule's form remains, for the reason above: `knownbugs/run CN74`.
