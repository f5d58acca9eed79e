# OR18. `rollback --to` went to the former data folder

Found by a tester (a model), in "orders".

## How it showed

Every host served the old folder, without the newer writes.

## Cause

Nothing compared the run sections.

## Fix

The order is refused if any stage would get other data, another user or other ports. The refusal gives the `ship` that runs that build with the present settings.

## Cost

Going back across such a change takes waves, and bars nothing.

## Tests

`state.TestGoingBackMovesNoDataUserOrPort`.
