# OR65. `watch --revision` failed for a setting that went out in a later file

Found by a tester (a model), in "order-fixes".

## How it showed

Two files were applied within 3 s, and both changes went live. The watch of the first exited with 5.

## Cause

The fix of SE38 took a replaced file for one that never went out.

## Fix

A file stands for the waiting ones that it replaces, if it has all of their changes.

## Cost

One more stored field.

## Tests

`state.TestARolloutBringsAReplacedFileOnlyIfItHasAllOfItsChanges`.
