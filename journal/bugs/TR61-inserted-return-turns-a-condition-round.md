# TR61. An inserted `return` turns a condition round

Found by a tester (a model), in "train-fixes".

## How it showed

A function ran the tests and then grepped their log. Under `if` it returned early, and a failing commit went live. The fix of K10 brought this.

## Cause

A failure on the way passed for the answer no.

## Fix

It ends the script, in any subshell or function that an `if` or a `!` may call. Going on as bash does would miss tests that crash without a word.

## Cost

Such a command needs `|| return` if it may fail.

## Test

`TestAFailureDoesNotPassForAnAnswer` in internal/support/script.
