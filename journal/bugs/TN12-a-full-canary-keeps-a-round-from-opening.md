# TN12. One canary with a full disk keeps a round from opening

Found by a tester (a model), under faults.

## How it showed

A bad commit's round was dealt to a sound canary and to one that could fetch nothing. It never opened, so the commit was never held, and no later one shipped.

## Cause

A round waits until all of its hosts hold both builds. After its timeout the whole group rested, and the next round was dealt in the same way.

## Fix

If some hosts hold both builds and the others have stopped fetching, the same round is dealt again without those. The run's reason names them, with their error. See [stuck canaries](../stuck-canaries.md).

## Cost

The first such round loses one bake and 20 s. Its builds are not made again.

## Test

`TestACanaryThatCannotFetchLeavesARoundToTheOther`.
