# K10. A failing test in a function, a substitution or a background job ships

Found by a tester (a model), in "connectors".

## How it showed

With `echo "$(./tests)"`, `./tests & wait`, or a pipeline in a function, a commit that failed its tests went live.

## Cause

Those places were left to `sh -e`, which misses them.

## Fix

Each gets a check, and `apply` refuses what no check can catch. See [the design](../failing-lines.md#bash-and-checks).

## Cost

Scripts that let a substitution fail need `|| true`. A background job needs `wait` or `kill`.

## Test

`TestACommandEndsAtItsFirstFailingLine` in internal/support/script.

## A trap that kills a server

`./tests &` with no `wait` passed if the script had a trap to kill its server. A job that is left to a trap now fails the build, unless the trap has killed it: `TestATrapExcusesOnlyTheJobsThatItKills`.
What `pkill` has killed cannot be seen, nor the text of `eval` and `source` before it runs. See `knownbugs/K10`.
