# K16. A misspelt path ignores every commit

Found by a tester (a model), in "trains".

## How it showed

With `apps` for `app`, nothing shipped, and `where --wait` exited with 0.

## Cause

Only the syntax of `paths` was checked.

## Fix

No commit is ignored while `paths` covers none of its files. One entry that matches nothing, beside others that do, cannot be told from one for a file that is yet to come.

## Cost

One listing of the tree for each watcher, and then one call of git for each ignored commit.

## Test

`TestPathsThatCoverNoFileIgnoreNoCommit` in internal/builder.
