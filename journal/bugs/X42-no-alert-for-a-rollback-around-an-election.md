# X42. A rollback around an election raised no alert

## How it showed

`deploy.TestAlertsFireInARealPrometheus` failed once in CI, while the machine's disk took over 5 s for a write: a build was rolled back, and `FleetwaveRolledBack` never fired.
That fleet's logs were not kept, so it is inferred that its leader changed. Another test's controllers kept losing theirs in the same minute. Halting the leader after a rollback shows the same.

## Cause

The alert watched a counter that each leader starts at zero. A rollback between one leader's last scrape and the next leader's first was no increase in any series.

## Fix

The leader also reports the endings of the last 15 minutes, from the replicated state, and the alert fires on either.

## Cost

There is one new metric, `fleetwave_recent_rollouts`. Whoever has copied `deploy/alerts.yml` must copy it again.

## Tests

`deploy.TestARollbackRaisesAnAlertThoughItsLeaderWasLostBeforeAnyScrape` fails with the old rule.

## Attacked

Somebody else tried to break it, and found nothing. The test fails with the old rule, and passed 18 times with `-race` on busy cores. In the six runs that were timed, the alert came within 8 s of the 30 s allowed.
