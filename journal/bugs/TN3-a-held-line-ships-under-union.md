# TN3. A held line ships under `merge=union`

Found by a tester (a model), in plain use.

## How it showed

A held commit's line reached hosts with the next line that was added beside it. Under `on_culprit: revert`, that next commit was blamed.

## Cause

Git's union driver keeps both sides of a conflict. Taking a line out conflicts with an addition beside it, so the line stayed, and git reported no conflict.

## Fix

Merges in the mirror run the builder itself as the driver for `union`. It keeps what both sides add and what either removes, and calls anything else a conflict. Every question about a tree's contents goes through that one merge.

To treat each such case as a conflict would have been simpler, but every later commit that adds to a changelog would then wait for the held one.
The first driver resolved a conflict only if one side had done nothing but add lines. A held line then could not be taken out once its neighbour had been reverted, which two culprits in a row bring about. The driver now aligns each side with the base, line by line.
Random histories then showed that it added a line twice if both sides had brought it back, at neighbouring places.

## Cost

One more process for each union file that both sides have changed. A commit that edits a held line in such a file now waits for it.

## Test

`TestAHeldLineLeavesAUnionFile`, and `TestTreesOfRandomHistoriesMatchAModel`.
