# K16. A misspelt path ignores every commit

Found by a tester (a model), in "trains".

## How it showed

With `apps` for `app`, nothing shipped, and `where --wait` exited with 0.

## Cause

Only the syntax of `paths` was checked.

## What was tried

To ignore no commit while `paths` covers no file. That was undone: the check `paths` holds that such commits are ignored until `paths` is corrected, and nobody was told of the mistake.
