# TR106. A fix was compared with a time of which no data was left

Found by a tester (a model), who read the fix of [CN161](CN161-a-withdrawn-build-was-the-baseline.md).

## How it showed

After the rollback of a release that had run for weeks, the next rollout waited for data until its deadline.

## Cause

Its baseline lay before the withdrawn release, and Prometheus keeps 15 days by default.

## Fix

If the withdrawn release is over a day old, the train waits until the stable build has run alone for as long as the comparisons look back. The baseline is then fresh.
A build that is shipped by hand in those minutes, or a first try of new settings, still has the old one.

## Cost

Such a fix sets out five minutes after the rollback, or after `looks_back`.

## Test

`TestAFixIsNotComparedWithATimeOfWhichNoDataIsLeft`.

## Later

A day was a guess at how long data is kept. Now any rollout that closely follows a rollback asks Prometheus for its baseline before the first wave. Only if there is none does that wave wait, until the stable build has run alone,
and its opening is then the baseline: `TestAfterARollbackTheFirstWaveWaitsOnlyIfTheBaselineHasNoData`. That costs two queries. To wait without asking would have delayed every fix that is shipped by hand.

A command does not say which side lacks data, and a `deadline` that is shorter than the wait runs out first, though no host has then been touched. The tester's script has such a deadline. See `knownbugs/TR106`.
