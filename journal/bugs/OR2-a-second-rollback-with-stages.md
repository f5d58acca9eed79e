# OR2. With stages, a second rollback undid the release before

Found by a tester (a model), in "orders".

## How it showed

Two minutes after the last stage's rollout, two rollbacks in a row took two builds away.

## Cause

The search for a recent rollback stopped at the first old rollout, which was the last stage's, and never saw the withdrawal in the first.

## Fix

The search covers the whole history. An undoing counts for two minutes, and for as long as no rollout has begun since. A stored time of the last undoing was proposed, but the rollouts have it already.

## Cost

One pass over at most 2,000 rollouts for each order.

## Tests

`state.TestWhatARollbackThatNamesNothingIsTakenToMean`.
