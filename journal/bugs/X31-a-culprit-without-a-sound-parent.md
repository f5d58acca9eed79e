# X31. A bad commit whose parent never worked is not named

Open.

## How it showed

[X-between](X-between-a-control-lacked-another-commit.md) and [X-doomed](X-doomed-no-fix-was-asked-for.md) each left such a commit without a trial. That breaks D39, which says that a bad commit is named.

## Cause

A commit is blamed only if it fails where its parent does not (D37). If the parent does not build, the fault could be in either.

## Fix

None. To name one of the two would be a guess, and could blame a sound commit.

`status` did make that guess: it waited for "a commit that fixes" the later one. It now gives the range, from the first commit that does not build to the one that has failed, and so does `where`.
That costs nothing, and the reproduction still fails, since no commit is named.

## Attacked

Another has read this change. It alters only what is said, and its test fails without it.

## Tests

`knownbugs/run X31`, and `TestAFailureOnTopOfCommitsThatDoNotBuildIsPutDownToTheWholeRange`.
