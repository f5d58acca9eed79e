# CN4. A failing test ships if its line begins with `[`

Found by a tester (a model), in "connectors".

## How it showed

With `[ -n "$SKIP" ] || ./tests && touch passed`, a commit that failed its tests went live.

## Cause

All before the last test of such a line was taken for a condition.

## Fix

Only tests at the start of the line are, with no other command among them. See [the design](../failing-lines.md#bash-and-checks).

## Cost

`[ -f a ] && [ -f b ]` now fails if `a` is missing.

## Test

`TestACommandEndsAtItsFirstFailingLine` in internal/support/script.
