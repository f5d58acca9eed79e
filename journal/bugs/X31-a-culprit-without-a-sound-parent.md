# X31. A bad commit whose parent never worked is not named

Open.

## How it showed

[X-between](X-between-a-control-lacked-another-commit.md) and [X-doomed](X-doomed-no-fix-was-asked-for.md) each left such a commit without a trial. That breaks D39, which says that a bad commit is named.

## Cause

A commit is blamed only if it fails where its parent does not (D37). If the parent does not build, the fault could be in either.

## Fix

None. To name one of the two would be a guess, and could blame a sound commit.

## Tests

`knownbugs/run X31`.
