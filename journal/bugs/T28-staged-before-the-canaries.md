# T28. `where` said staged for a commit that was still on the canaries

## How it showed

A commit was `staged`, and then failed on the canaries.

## Cause

Hosts prefetch a build that is only likely to pass, and `where` went by the prefetch alone.

## Fix

It says `canary` until the commit's own build, or the prefetched one, has been cleared.

## Cost

None.

## Tests

`rollout.TestACommitIsNotStagedUntilABuildWithItHasPassedTheCanaries`.

## Attacked

Somebody else read the fix, and reran its reproduction in Go or on real processes. Nothing broke. No variant was written for it.
