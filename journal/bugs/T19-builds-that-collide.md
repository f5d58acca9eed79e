# T19. A trial ran two builds at once despite `--jobs 1`, and reverted a sound commit

## How it showed

The build's tests took a lock. A sound commit failed once by accident. In both rounds of its trial its parent, which compiled a little sooner, got the lock first.

## Cause

`--jobs` limited the jobs, and a trial's job ran two builds. Nothing checked that the suspect also fails with nothing beside it.

## Fix

Every build takes one of the builder's slots, so with `--jobs 1` the parent is built first and then the suspect. With more slots, whichever of the two fails
beside a success is built once more, after the other has ended.

## Cost

By reasoning: each round of a trial of a commit that does not build takes one more build's time.

## Tests

`TestBuildsThatGetInEachOthersWayConvictNobody`.

## Attacked

Somebody else read the fix and ran the reproduction again, and tried no variant.
