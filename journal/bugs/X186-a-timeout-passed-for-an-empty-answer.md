# X186. A timeout passed for the empty answer that a limit allows

Fixed. It was the cost of [X168](X168-a-limit-that-may-lack-data-never-barred.md), and a part of [X71](X71-an-outage-fails-a-comparison.md#what-is-left).

## How it showed

In the leader's test rig. A lasting outage broke a `max` with `if_missing: pass`. If the query about the old hosts timed out, a sound build was barred in its first rollout.
If the one about the stable build alone did, it was barred after the pause.

## Cause

Under such a limit a stable build that is well may have no data, and a finding did not tell that from a question that got no answer.

## Fix

A finding now says so if the request to Prometheus failed or timed out, or if the command timed out. That is treated like missing data of a stable build that used to have some.
No format has changed: findings are not stored, but for their text.

## Cost

A bad build beside old hosts whose query fails is barred in its third rollout, over five minutes later, and not at all if it came from `ship` and is not tried again.
By reasoning: one that harms the old hosts too is rolled back each time, but not barred, for as long as the query about the stable build alone fails.

## What is left

If no question about the stable build is ever answered, a failure after the pause still bars, or such a query would keep every build from a bar. A command that exits with 2 or more counts as an empty answer.
Both stay with X71.

## Tests

`rollout.TestATimeoutDoesNotPassForTheEmptyAnswerThatALimitAllows` fails without the fix. `analysis.TestAnEmptyAnswerIsToldFromNone` covers the findings, and
`rollout.TestAQueryThatAlwaysTimesOutForTheStableBuildKeepsNoBuildFromABar` guards against what the fix could have broken.

With the fix, `comparisons` and `limits` of `check/fleet` passed on real processes, though neither has a limit that may lack data. `explore` found no violation in seeds 133000000 to 133000059.
A run of 200 seeds before that was stopped after 170 s on a busy machine, without a result.

## Attacked

Only by reading, by somebody who had not written the fix. No new bug was found.

- The flag is read only where it puts a bar off, so it cannot let a build succeed or delay a rollback. A trial needs no such flag: a suspect's failed comparison counts only once its parent has passed on data.
- Some more failures still count as an empty answer: a command that is killed or cannot be started, a query that matches several series, and a result that is empty because Prometheus answered only in part, with a warning.
  Each matters only for a limit that the stable build has never had to pass on data, which is what X71 has left.
- A query that Prometheus rejects as invalid counts as unanswered, so the cost above applies to it too.
