# X39. A culprit that fails before its parent is ready is never convicted

Fixed. It was found in the attack on [X9](X9-a-late-report-hides-an-unfair-round.md), and shows without that fix too.

## How it showed

In the rollout package's rig, a culprit crashed a second after it was ready, and its parent took three seconds to become ready. After ten minutes of trials there was no conviction.
With a parent that is ready at once, there is one. It has not been tried on real processes.

## Cause

Such a round ends with "it was not running yet when the suspect failed", and counts for nothing, since an outage may have held up the parent too. The next trial was staged in the same way.
Only a parent that had not even been started was sent ahead next time, and the suspect then waited for its start, not for its health.

## Fix

After three such rounds the parent goes first, and the suspect is started once that is healthy or has failed. An outage may begin in between, which is how sound commits were reverted in X9's table. So two things hold in such a round:

- If the suspect fails without ever having been ready, the round counts for nothing, and the two are started together again. An outage of starts spares a parent that is running already.
- The time for which the parent must stay healthy counts from when the suspect became ready, so its head start does not shorten it.

This was measured in `explore`'s world, with only sound commits, programs that start within 3 s, and 16 seeds of 60 outages of starts or of health, each 1 to 4 s long and about 1 to 10 s apart.
Before the fix only 2 rounds ended with a parent that was ready too late, so the fix would never have come into play. The second row therefore has the suspect wait in every round.

| | Rounds | Lost by a sound commit | Not counted, since the suspect never became ready | Sound commits reverted |
|---|---|---|---|---|
| Before | 226 | 2 | | 0 |
| The suspect always waits | 211 | 0 | 27 | 0 |

That is a smaller sample than X9's. Its own case, with outages of starts alone, and one with 60 seeds were begun, and did not finish in the time allowed.

## Cost

In the rig such a culprit is convicted after 48 s if its parent takes 3 s to become ready, and after 134 s if that takes 20 s. No format has changed.

An outage that ends only programs which have just become ready, and begins between the two starts, counts against the suspect. That was not measured, since `explore` has no such outage.
To revert a sound commit it must do so in two rounds, after three in which the suspect failed and its parent did not.

## Tests

`rollout.TestACulpritThatFailsBeforeItsParentIsReadyIsConvicted` fails without the fix, and `rollout.TestASuspectThatHasWaitedForItsParentLosesNoRoundByFailingToStart` without the first of the two rules.
The fix has not been tried on real processes.
