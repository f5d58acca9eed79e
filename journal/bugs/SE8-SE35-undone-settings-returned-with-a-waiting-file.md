# SE8. Undone settings returned with a waiting file

Found by a tester (a model), in "settings".

## How it showed

After `rollback --to`, the next build had the undone setting, from a held file. An older file that waited again did the same (SE35).

## Cause

Only the newest file was checked, and only against the newest undone rollout.

## Fix

Every waiting file is checked, against all that the order undoes.

## Cost

None.

## Tests

`state.TestARollbackToAReleaseRejectsAWaitingFileWithTheUndoneSettings`.

## Later tests

`state.TestARollbackOfSettingsUncoversNoOlderFileThatHasThem` covers SE35.
