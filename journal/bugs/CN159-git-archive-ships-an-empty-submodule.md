# CN159. `git archive` ships an empty submodule

Found by a tester (a model).

## How it showed

A commit moved a folder into a submodule, and went live with that folder empty. So did one with an unfetched submodule inside a fetched one.

## Cause

The builder watched only who opens the placeholders of the outer repository.

## Fix

A build fails if its output has an empty folder whose path ends with that of an unfetched submodule. An archive that stays packed is not looked into.

## Cost

A build that does not need such a folder must exclude it in `source.paths`.

## Test

`TestAPlaceholderNeverShipsInPlaceOfItsFiles` in internal/builder.
