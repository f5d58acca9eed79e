# OR13. A host's fallback ran as the former user

Found by a tester (a model), in "orders".

## How it showed

Three crashes made a program root again. After a change of `run.listen`, they closed the present port (OR14).

## Cause

That of OR12.

## Fix

That of OR12.

## Cost

As for OR12.

## Tests

`state.TestGoingBackMovesNoDataUserOrPort`, `reconcile.TestAHostThatIsCutOffReturnsToNoFormerDataUserOrSecret`.
