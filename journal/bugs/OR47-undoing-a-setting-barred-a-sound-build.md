# OR47. Undoing a setting barred a sound build

Found by a tester (a model), in "orders".

## How it showed

A variable went from a to b and back. The rollback of both changes withdrew the build.

## Cause

A stage keeps only the newest success of each release. With the first one gone, the change to b looked like the build's arrival.

## Fix

A rollback first puts back the successes since the build arrived, from the history. Keeping them all the time would have no bound.

## Cost

None.

## Tests

`state.TestUndoingSettingsThatReturnedToAnEarlierValueBarsNoBuild`.
