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
