# ME9. A grep for failures is turned round before `||` and in a loop

Found by a tester (a model), in "mends".

## How it showed

With `./tests | grep -q FAILED || passed=yes`, a failing commit went live.

## Cause

That of TR60.

## Fix

Its rule holds for every condition whose pipeline ends in `grep -q`. Taking every grep failed sound scripts, as with `n=$(diff a b | grep -c x) || true`.

## Cost

None.

## Test

`TestAFailureDoesNotPassForAnAnswer` in internal/support/script.

## A further form: a grep without `-q`

`./tests | grep FAILED || passed=yes` shipped. Only a quiet grep was taken to answer a question.

Every reader whose status speaks of its input does: grep, unless it is a filter with `-v`, `jq -e`, and awk with an `exit`. `|| true` still excuses all.

Cost: `make | grep x || retry` ends the script if make fails and grep matches, and says why. Test: `TestASearchMayFindNothingButAFailureIsNoAnswer` in internal/support/script.
