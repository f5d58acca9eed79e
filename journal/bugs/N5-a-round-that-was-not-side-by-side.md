# N5. A round of a trial counted although the parent was started after the suspect's last failure

Partly fixed: the unfair round is mended, but `fleetwave-lab incidents` still fails, because too many culprits are reverted late. [T5](T5-reverted-after-its-fix.md#cost) has the figures.

## How it showed

In `explore --seed 51801761` the suspect crashed for the last time at 38.16 s, and its parent was started at 38.46 s. The round counted. That commit was bad, but
an outage that ended in between would have looked the same.

## Cause

The rule that the parent must have been running made an exception for a suspect that never becomes healthy.

## Fix

Such a round counts only if the leader saw the parent's start no later than one of the suspect's failures. If it did not, it waits 15 s for another failure, and then ends the round
without a result. The order is that of the hosts' reports, so a report that is held up can still disguise it. For a new leader, see [X-order](X-order-a-new-leader-counted-an-unfair-round.md).

## Cost

By reasoning: a trial is repeated if one of its hosts is several seconds slower to start a program than the other.

## Tests

`TestARoundInWhichTheParentStartsAfterTheSuspectsLastFailureCountsForNothing`.

## Attacked

A canary that is always slow to start a program left every trial without a result, for good. After one such round, the parent is now started first, and the suspect once it has been
(`TestACulpritIsConvictedAlthoughItsParentIsAlwaysSlowToStart`). The test above expected no conviction in just that case, and now demands that the unfair round does not count.
`explore` no longer accepts a round in which the parent began after the failure.
A third person read that change and the changed test and checker, which are as strict.
The change to `incidents` was read too. It plays up to five minutes more only for a culprit that has no name yet. That loosens "never found" by so much at the end of a shift, but such a culprit
still counts as missed, and the limit of 6% is as it was.
