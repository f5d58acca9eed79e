# TR31. A need through an ignored commit is missed

Found by a tester (a model), in "trains".

## How it showed

C needed the ignored B, which needed the held A. C shipped without A.

## Cause

The judge saw no ignored commit.

## Fix

It is told of those with trailers, and takes their needs for those of whatever names them.

## Cost

None.

## Test

`TestNoNeedIsLostAmongManyOrBehindAnIgnoredCommit` in internal/control/state.
