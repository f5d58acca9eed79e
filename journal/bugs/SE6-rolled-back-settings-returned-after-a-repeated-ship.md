# SE6. Rolled-back settings returned after a repeated ship

Found by a tester (a model), in "settings".

## How it showed

A build with new settings was shipped twice and rolled back. The settings rolled out again by themselves.

## Cause

Only the second success was kept, so the rollback looked for changes under the wrong sequence.

## Fix

That of OR47.

## Cost

None.

## Tests

`state.TestSettingsAreWithdrawnWithABuildThatWasShippedTwice`.
