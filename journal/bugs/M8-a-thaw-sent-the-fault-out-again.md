# M8. A thaw sent a rolled-back commit out again

Found by a tester (a model), in "orders".

## How it showed

After a rollback, `thaw` said only "Thawed", and the next commit took the fault to every host.

## Cause

The withdrawn commits return to the queue, and a bar holds only one build.

## Fix

The thaw is refused until a commit has been merged since the rollback, one of its commits has been held, reverted or removed, or the bar has been lifted. `--ship-again` overrules that. It is needed because the fix may have been merged before the rollback, and only an admin may lift a bar. A thaw that goes ahead names the commits.

The check is the leader's, and not a rule of the log: a fix is often pushed just before the thaw, so it waits for the builders' next poll, and a refusal must not use up the order's key.

## Cost

A refusal takes from 4 to 10 s. With a longer `source.poll`, a thaw straight after the merge may have to be repeated. Any merge counts as the fix.

## Tests

`state.TestARollbackIsMendedOnlyByWhatComesAfterIt`, `cmd/fleetwave/testdata/thaw-after-rollback.txtar`.
