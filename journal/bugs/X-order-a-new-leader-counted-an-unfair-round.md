# X-order. A new leader counted a round in which the parent had started too late

## How it showed

In `explore`, seeds 92201088 and 92202125, the suspect failed for the last time, then its parent was started, and then the leader changed. The round counted. Both commits were bad, but an outage
that ended in between would have looked the same. It was what [N5](N5-a-round-that-was-not-side-by-side.md) had left.

## Cause

The leader dated a start and a failure by when it first saw them. A new leader sees both at once.

## Fix

A failure that comes with a host's first report to a leader, or with its first after a silence, has no date. A round that has only such failures ends without a result, and in the next trial the parent
is started first. That order is in the log, so any leader knows it, and a trial ends however often the leader changes. Since [X95](X95-a-new-leader-counted-a-parent-that-was-ready-too-late.md), that is no longer so for a suspect that crashes after it was ready.

The order was still that of the reports. One that was held up for less time than makes its host count as silent could disguise it ([X9](X9-a-late-report-hides-an-unfair-round.md)).

## Cost

By reasoning: a change of leader after a suspect's last failure in a round costs up to 15 s and one more trial, once for each suspect.

## Tests

`TestANewLeaderDoesNotCountARoundWhoseOrderItHasNotSeen` fails without the fix. `TestACulpritIsConvictedAlthoughTheLeaderChangesInEveryRound` shows that trials still end. Both seeds pass.

## Attacked

A suspect that had failed by its traffic still had its round counted, since a host's proof of that has no date. In a round that an earlier leader opened, such a failure now has none either
(`TestANewLeaderDoesNotCountARoundWhoseSuspectHasFailedByItsTraffic`). By reading, a relay calls a host present only once it has that host's report, so an old failure cannot pass for a fresh one.
