# CN1. A failing test ships if the script checks the pipeline itself

Found by a tester (a model), in "connectors".

## How it showed

With `./tests | tee log || exit 1`, a commit that failed its tests went live.

## Cause

The imitation of `pipefail` left conditions alone.

## Fix

Bash now runs the script, with `pipefail`. See [the design](../failing-lines.md#bash-and-checks).

## Cost

Builders need bash 4.4.

## Test

`TestACommandEndsAtItsFirstFailingLine` in internal/support/script.
