# CN120. A null inside `SetLimits` removed every cap

Found by a tester (a model), in "connectors-3".

## How it showed

`{"limits": {"wanMbit": null}}` was carried out.

## Cause

Only the top level was checked.

## Fix

Every level is.

## Cost

None.

## Tests

`wire.TestANullIsRefusedAtAnyDepth`.
