# TR133. A rollout took the next build's comparison

Found by a tester (a model), in "train-fixes-3".

## How it showed

The first answer of a bake was empty, and the next commit's file had been applied. A sound build then waited for a metric that it lacked, and under `if_missing: pass` a bad one succeeded.

## Cause

The first fix of [CN174](CN174-a-mended-query-did-not-reach-its-rollout.md) took any change for a mend.

## Fix

That is undone. No wait tells a slow scrape from a wrong query.

## Test

`TestARolloutKeepsItsComparisonsAndSaysSo` in internal/control/rollout.
