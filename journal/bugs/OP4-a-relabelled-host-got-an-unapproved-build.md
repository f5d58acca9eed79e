# OP4. A relabelled host got an unapproved build

Found by a tester (a model), in "operations".

## How it showed

During a rollout in the first stage, a host was given the labels of a stage behind an approval. It got the build all the same.

## Cause

A host stays in its stage while a rollout counts it, but the order was confirmed.

## Fix

The order is refused, as a change of the stages is.

## Cost

On a busy train, the service must be frozen to move such a host.

## Tests

`rollout.TestAnIgnoredHostStaysInTheStageWhoseRolloutMayCountItAgain`.
