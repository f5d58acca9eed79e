# CN88. A restarted store gave a cut build log as whole

Fixed. Found by a tester (a model), in "connectors-2".

## How it showed

A store was stopped during a build, and started later. `logs build` printed only the beginning, and exited with 0.

## Cause

Only the store's memory knew that the log was cut.

## Fix

The file's mode says whether its log ended. A new name at the end was the other option, but a builder that has lost its claim could then rename its successor's file.

## Cost

Logs that were cut before the upgrade still pass for whole.

## Tests

`store.TestARestartedStoreKnowsWhichLogsAreCut`. The tester's script no longer shows it.
