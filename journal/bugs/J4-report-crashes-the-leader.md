# J4. One report, or one `hosts exclude`, crashed the leader

## How it showed

The leader died with `panic: Empty bitmap` if a host said that it had given up and not that it had failed, or if the only failed host
of two was excluded while the other was unhealthy.

## Cause

The reason for an incident named one of the failed hosts, and there was none.

## Fix

`exampleHost` accepts an empty set. A host counts as having given up only if it has failed too. And a failing control makes no incident once no failed host is counted.

## Cost

None.

## Tests

`rollout.TestNoMixtureOfFactsCrashesTheLeaderOrKeepsARolloutFromEnding` and `rollout.TestARolloutGoesOnWhenItsOnlyFailedHostIsExcluded`.

## Attacked

Somebody else read the fix, and reran its reproduction in Go or on real processes. Nothing broke. Nor did the leader crash in 49 histories of random false reports, exclusions, deaths and
elections, with canaries, stages, `max_unavailable` or `ignore_silent`.
