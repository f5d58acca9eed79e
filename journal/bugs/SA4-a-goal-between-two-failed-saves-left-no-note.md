# SA4. A rollback between two failed saves was not left for the next agent

Fixed. Found by a run of CI, in `TestAHostWhoseDiskTakesNoWritesRollsBackAndRestartsItsProgram`. That was in the work at 0a591e6a, from which the fix and its test come.

## How it showed

A host whose disk took no writes obeyed a rollback, while its note for the next agent still had the goal before.

## Cause

A note was written only while a save was under way, and not in the pause after one had failed.

## Fix

The host notes every newer goal while its disk is failing.

## Cost

No format or protocol changes.

## Tests

`reconcile.TestARollbackBetweenTwoFailedSavesIsLeftForTheNextAgent`. In `unwritable-disk.txt` only the wording of a log line changes.
