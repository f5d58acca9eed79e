# TR17. Holding the first known commit stops every later one

Found by a tester (a model), in "trains".

## How it showed

The builder kept failing with "not a valid object name".

## Cause

The controllers knew no commit before it, and named none.

## Fix

The builder then undoes it against its first parent. The root of a repository still cannot be left out.

## Cost

None.

## Test

`TestTheFirstKnownCommitCanBeLeftOut` in internal/builder.

## A further form: the repository's first commit

Builders failed for ever. It has no parent to go back to.

That counts as a conflict, so later commits are shown as needing it.

Cost: None. Test: `TestEveryCommitNeedsTheRoot`.
