# TR87. A commit that was pushed away goes on to every host

Found by a tester (a model).

## How it showed

A force push removed the commit in the first wave, and its rollout went on. The script had stopped showing that, because the words that it looked for had changed.

## Cause

A doubt about the head held only departures and gates.

## Fix

It also holds the next wave of a train. Once the commit is known to be dropped, as after a push on top, a train with waves left ends as overtaken. Otherwise it ends by a `rollback`, or at its deadline. A wave that is open, and a rollout that runs in a later stage, still finish.

## Cost

A lagging replica can make a rollout run out of time. A rebase of a rolling commit starts its rollout again.

## Test

`TestNoWaveOpensWhileTheHeadIsInDoubt` and `TestATrainWhoseCommitIsDroppedOpensNoFurtherWave` in internal/control/rollout.
