# CN174. A mended query did not reach the rollout that waited for it

Found by a tester (a model), in "connectors-5".

## How it showed

The runbook says to mend the query. `apply` confirmed that, and the rollout asked the old one until its deadline.

## Cause

A rollout keeps the policy with which it was accepted.

## Fix

The first try let a comparison without data give way to the file's present one. That let a bad build succeed ([TR133](TR133-a-rollout-took-the-next-builds-comparison.md)), and was undone: a mended query and one that is meant
for the next build look the same. So the rollout keeps its own. What it waits for now says so and names `abort`, and the runbook's advice is corrected. The tester's script, which wants the new query taken, still shows.

## Test

`TestARolloutKeepsItsComparisonsAndSaysSo` in internal/control/rollout.
