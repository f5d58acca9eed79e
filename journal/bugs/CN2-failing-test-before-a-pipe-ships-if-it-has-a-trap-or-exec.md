# CN2. A failing test ships if its part of a pipeline has a trap or `exec`

Found by a tester (a model), in "connectors".

## How it showed

With `{ trap ... EXIT; ./tests; } | tee log`, a commit that failed its tests went live.

## Cause

A writer's failure was reported by a trap, which the script's own replaced.

## Fix

Bash now runs the script, with `pipefail`. No trap is set. See [the design](../failing-lines.md#bash-and-checks).

## Cost

Builders need bash 4.4.

## Test

`TestACommandEndsAtItsFirstFailingLine` in internal/support/script.
