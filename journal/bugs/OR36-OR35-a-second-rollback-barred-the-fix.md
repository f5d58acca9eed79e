# OR36. A second rollback, seconds later, barred the fix

Found by a tester (a model), in "orders".

## How it showed

One operator rolled back and shipped a fix. Another's `rollback` then withdrew the fix. `rollback --stop-first` did the same (OR35).

## Cause

Anybody's `ship` ended the two minutes in which a second rollback is refused.

## Fix

Nothing ends them after an operator's rollback or a withdrawal. An exception for the same operator was considered and dropped, since people share a key. After a rollout that failed or was aborted, whoever has shipped by hand since is taken to know of that. Everybody else is refused.

## Cost

A script that rolls back twice within two minutes must give `--rollout`. Two people under one name are not told apart after a failure.

## Tests

`rollout.TestTwoRollbacksOfOneBuildUndoOnlyThatBuild`, `state.TestWhatARollbackThatNamesNothingIsTakenToMean`.

The lab's rollback step does not know the fleet time of its order. It counts the two minutes only to the newest rollout's start, and would accept a refusal that lasted longer.
The second of these tests checks the end to the millisecond.
