# CT1. A branch with a longer name hides new commits

Found by a tester (a model), in plain use.

## How it showed

With a branch `main备份` beside `main`, no new commit shipped, and nothing said why.

## Cause

The poller reads tips from git's trace, which escapes bytes that are not ASCII. It ended a name at the backslash, and so took the other branch's tip for that of `main`.

## Fix

A name must end at a space, a NUL or the end of the line.

## Cost

None.

## Test

`TestABranchWithALongerNameHidesNoCommit`.
