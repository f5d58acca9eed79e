# J9. A stage could not be rolled back once the first had had 2,000 rollouts since

## How it showed

`rollback --stage prod` said that there was no rollout to undo.

## Cause

Only the newest 2,000 rollouts were kept, even if an older one's release was still running.

## Fix

The successes of every good release are kept, however old they are.

## Cost

A few more rollouts in the state: at most one for each good release in each stage.

## Tests

`state.TestAStageCanBeRolledBackHoweverManyRolloutsOthersHaveHad`.

## Attacked

Somebody else read the fix, and reran its reproduction in Go or on real processes. Nothing broke. No variant was written for it.
