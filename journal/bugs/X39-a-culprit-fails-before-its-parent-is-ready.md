# X39. A culprit that fails before its parent is ready is never convicted

Fixed at the second attempt. It was found in the attack on [X9](X9-a-late-report-hides-an-unfair-round.md), and shows without that fix too.

## How it showed

In the rollout package's rig, a culprit crashed a second after it was ready, and its parent took three seconds to become ready. After ten minutes of trials there was no conviction.
With a parent that is ready at once, there is one. It has not been tried on real processes.

## Cause

Such a round ends with "it was not running yet when the suspect failed", and counts for nothing, since an outage may have held up the parent too. The next trial is staged in the same way.
Only a parent that had not even been started is sent ahead next time, and the suspect then waits for its start, not for its health.

## The fix that was undone

After three such rounds the parent went first, and the suspect was started once that was healthy. A round did not count if the suspect then failed without ever having been ready, and the parent's head start
was no part of the time for which it had to stay healthy. In the rig the culprit was convicted after 48 s, or after 134 s if its parent took 20 s to become ready. It is commit d2e08657.

It was measured in `explore`'s world, with only sound commits, programs that start within 3 s, and 16 seeds of 60 outages of starts or of health, each 1 to 4 s long and about 1 to 10 s apart.
Only 2 rounds ended with a parent that was ready too late, so the second row has the suspect wait in every round. `explore` has no outage that ends only new programs.

| | Rounds | Lost by a sound commit | Not counted, since the suspect never became ready | Sound commits reverted |
|---|---|---|---|---|
| Before | 226 | 2 | | 0 |
| The suspect always waits | 211 | 0 | 27 | 0 |

### Attacked

Somebody else gave the rig such outages. A sound commit takes 1 s to become ready, and its parent 5 s. Each time that the commit has been ready for a second, an outage ends every program that has been ready for 1.5 s or less.
With the fix the commit was convicted in its sixth run, since its parent was always too old to be harmed. Without the fix it is not. That breaks D38.

It takes outages that are timed just so, six runs in a row. With outages that come and go by the clock, and a commit that is ready at once, no conviction was seen in 23 runs with the fix, or in 108 without it. Both sweeps were cut short.
But a wrong revert is worse than a culprit that must be reverted by hand, so the fix was undone.

## The second fix

After three such rounds the parent goes first, and the suspect waits for the difference of the two start times, as the last round has measured it (`rollout/headstart.go`). Both then become ready together, and neither is older than the other.
A round in which the suspect has waited counts only if the parent became ready before the failure, and no more than 250 ms before the suspect did. Otherwise the wait is corrected for the next trial. Each of a trial's rounds has its own, since the cause may be a slow host.
It does not count either if the suspect fails to start, or if the leader changes. The next round is then side by side again.

The parent's *process* is older by the wait. An outage that ends only young processes would spare it, but would have ended it in the rounds side by side that must come first.

## Cost

Nothing changes until a parent has been ready too late three times, and no format has. In the rig the culprit is convicted after 48 s, or after 133 s if its parent takes 20 s to become ready, and after 78 s if one of the two hosts is 4 s slower.
If the start times vary by much more than the suspect lives, it takes more trials until the two meet.

## Tests

The first four tests in `rollout/headstart_test.go` fail without the second fix. The first has the former reproduction.
`rollout.TestOutagesThatEndOnlyNewProgramsDoNotConvictACommitThatStartsSooner` fails with the fix that was undone, and passes with this one.

## Attacked

Somebody else attacked the second fix. Its four tests fail without it. On real processes, with a parent that takes 3 s to become ready and a culprit that lives for 1 s, the revert was live after 67 s.

**It held up convictions that had worked.** Where start times vary, a measured head start is wrong in the next round, and a parent that was ready early no longer counted. A round in which the parent would have been in time
by itself now suspends the head start on those hosts, until it has been too late ten times in a row. Head starts are kept by the parent's hosts, since the sides can change places between trials, and a new leader learns nothing from a round that it inherits.
In the rig, the longest time to a conviction in 16 runs, each cut off at 900 s, was:

| The parent takes longer by | Each start varies by | The culprit lives for | Without the fix | With it | Mended |
|---|---|---|---|---|---|
| 0 | 10 s | 0.2 s | 201 s | over 900 s | 250 s |
| 1 s | 4 s | 0.2 s | 222 s | 681 s | 327 s |
| 3 s | 10 s | 1 s | 269 s | over 900 s, in 4 runs | 664 s |
| 3 s | 1 s | 0.2 s | over 900 s, in all | 188 s | 188 s |

So such a culprit still waits longer than it did, because finding out that a head start is not needed takes a round on each side. To give one in every second trial was tried too: the last row then went over 900 s.
The tests are `TestACulpritIsConvictedAlthoughStartTimesVaryTooMuchForAHeadStart`, in which two seeds of twelve took 44 and 60 minutes before, and `TestAChangeOfLeaderDoesNotSuspendTheHeadStart`.

With a head start, a culprit was also convicted within 75 s with hosts of version 0.1.0 on either side, or with a new leader each minute.

Only read: an outage that begins during the wait, and harms only programs that start in it, spares the parent. If the suspect becomes ready all the same and fails later, the round counts.
A wrong revert takes that twice in a row, after three rounds side by side in which the same sound commit failed for another reason and its parent did not. A parent that goes first after X9 leaves the same gap, only shorter.
The README lists this under [X73](X73-an-outage-that-only-the-suspect-feels.md).

Somebody else read the mend. It only chooses the wait, and a round counts by the same rules as before. No side is without hosts, so each has a first. A new leader could count a round whose parent was ready too late, which is older:
[X95](X95-a-new-leader-counted-a-parent-that-was-ready-too-late.md). The figure above with a new leader each minute was not measured again after that fix.
