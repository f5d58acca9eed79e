# FL2. A new leader said that a host had missed a rollback which it had finished

Fixed. Found by a tester (a model), in "flaky".

## How it showed

Every host came back from a rollback. Later one fell silent, and the lead changed. `status` said that the host "may still serve the bad release". This failed the script `what-is-wrong-now` now and then.

## Cause

A recall listed every host that had been told to run the release. Only the leader's memory knew which were back.

## Fix

The leader narrows the recall in the log as hosts return, at most once a second, and after any other command of the service.
A host that returns and falls silent in the second before its leader dies is still named. Nobody who is left knows better.

## Cost

One more log entry for each second in which hosts return from a rollback. No format changes: the command never reaches the log, only its records.

## Tests

`rollout.TestANewLeaderKnowsWhichHostsCameBackFromARollback`. The tester's script no longer shows it.
