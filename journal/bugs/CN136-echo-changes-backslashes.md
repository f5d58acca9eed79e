# CN136. `echo` changes backslashes

Found by a tester (a model), in "connectors-3".

## How it showed

`echo "$json"` shipped a file that was no longer JSON.

## Cause

`echo` always behaved as in the builder's `sh`, for scripts that were written for 0.3.0.

## Fix

It does so only if the script itself has an escape in an `echo` or an assignment. A script that has both still changes its data.

## Cost

A script that relied on dash to expand escapes in a file's text needs `printf %b`.

## Test

`TestTheChecksNeitherHideAFailureNorMakeOne` in internal/support/script.

## Why the rest stays

`echo "$x"` is the same line in a script for 0.3.0, which counts on dash to expand what `x` holds, and in one for bash, which counts on it not to. Either choice changes the bytes of one of them. `printf` means the same in both.

## Narrowed

An escape in the words of an `echo` now affects only that `echo`: `TestAnEscapeInOneEchoChangesNoOthersData`. It costs a start of `sh` for each. One that stands elsewhere, as in an assignment, may reach any `echo`, so it still affects all.
