# K16. A misspelt path ignores every commit

Found by a tester (a model), in "trains".

## How it showed

With `apps` for `app`, nothing shipped, and `where --wait` exited with 0.

## Cause

Only the syntax of `paths` was checked.

## What was tried

To ignore no commit while `paths` covers no file. That was undone: the check `paths` holds that such commits are ignored until `paths` is corrected, and nobody was told of the mistake.

## Fix

With an ignored tip, the builder reports the first file or folder of `paths` that is not there. `status` and `doctor` show it as a problem of the source. Once the file is corrected, the ignored commits ship (TR37).
`apply` cannot refuse it, since controllers do not read the repository. A misspelt pattern, such as `*.pyy`, still goes unseen.

## Cost

One call of git for each entry, in a poll that ends with an ignored commit. An entry for a file that is yet to come is reported too.

## Test

`TestAnIgnoredCommitNamesAMisspeltPath` in internal/builder.

## Later

A pattern that matches no file is reported too. That costs a listing of the tree, in a poll that ends with an ignored commit.
