# T23. A reverted commit was shown as live if it had come in a merge

## How it showed

Somebody ran `git revert` on a commit inside a merge. `where` of that commit said live, and no host had its change.

## Cause

Only the commits of the branch itself have records, so `where` answered for the merge.

## Fix

`where` looks for the commit's own id among those that the merge and later commits revert, and then answers for that commit.

## Cost

None.

## Tests

`TestACommitInsideAMergeCanBeRevertedByItself`.

## Attacked

Somebody else reverted the revert. `where` then says the same of a commit inside a merge as of any other.
