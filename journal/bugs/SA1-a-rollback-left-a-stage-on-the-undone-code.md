# SA1. `rollback --to` left a stage on the code that it undid

Fixed. Found by `fleetwave-lab explore` (seed 2003927). That was in the work at 0a591e6a, from which the fix and its test come.

## How it showed

The first stage had run v2, v3 and v2 again, and the last had never left v2. `rollback --to` v3 was reported as done. The last stage kept v2, and nothing was barred.

## Cause

The order lacked the refusal of [X41](X41-a-rollback-left-a-stage-on-the-release.md). That refusal also compared whole releases, so a new secret got a plain `rollback` past it.

## Fix

Both orders share one check, which compares code and leaves secrets out.

## Cost

Such an order is now refused, with the two ways on. No format or protocol changes.

## Tests

`state.TestARollbackLeavesNoStageWithTheCodeThatItUndoes`.
