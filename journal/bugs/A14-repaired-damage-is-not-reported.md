# A14. Damage that a store repaired quickly was neither logged nor counted

## How it showed

The start of a build of 400 MB was damaged nine times. Each was repaired, and none was logged, so the alert for a failing disk stayed silent.

## Cause

The store looked only at whether the build was whole after the check, and the chunk had come back by then.

## Fix

The store notes each chunk that is dropped, and then logs and counts the damage.

## Cost

The build leaves the inventory until it has been read once more, as after any other damage.

## Tests

`store.TestDamageIsReportedEvenIfItIsRepairedBeforeTheScrubEnds`.

## Attacked

Somebody else ran the reproduction again, and read the fix against the report. Nothing broke. No new case was run.
