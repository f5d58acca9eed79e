# X95. A new leader counted a round whose parent had become ready too late

Fixed. The price is [X96](X96-no-conviction-while-leaders-keep-changing.md). Since that was narrowed, a round also counts if the hosts prove its order.

## How it showed

The attack on [X39](X39-a-culprit-fails-before-its-parent-is-ready.md) suggested it, and the rollout package's rig confirmed it. A suspect crashed three times within 4 s, each time a second after it was ready, and its parent took 5 s to become ready.
Such a round must not count, since one outage may have done both. It did count if the leader changed in its first 3.3 s. After a later change, the next trial started the parent first, and that round counted if the leader changed again.
With a change in every round, the commit was convicted in 25 to 47 s, although it had never failed while its parent was ready.

## Cause

In a round that it has inherited, a leader takes each program to have been healthy since the round was opened, and leaves it to the hosts' proofs to say for how long. That will do for the length of a bake.
But the order was judged by the same times, so the two always seemed to have become ready together. And a suspect that had given up before the change looked like one that had never been ready, whose parent need only have been started.

## Fix

Such a round counts only if this leader heard that the parent was healthy, and then saw the suspect crash (`mayHaveBeenReadyLate`). That is not asked of a suspect that was never seen healthy, and whose hosts do not report
a failure after a sound start. Nor is it asked of one that fails only by its traffic or a comparison, which have [their own proofs](X9-a-late-report-hides-an-unfair-round.md).

## Cost

A change of leader after the suspect's last crash costs one more trial even where the parent went first, unless the suspect fails at its start. Only the leader's decisions have changed.

## Tests

`rollout.TestANewLeaderDoesNotCountARoundWhoseParentWasReadyTooLate` and `TestANewLeaderDoesNotCountARoundWhoseParentWentFirstAndWasReadyTooLate` fail without the fix.
`TestANewLeaderCountsARoundWhoseParentItHasSeenReadyInTime` shows that a fair round still counts. On real processes, `trial-through-failovers` in `check/trains` has passed with three seeds since the fix.

## Attacked

In the rig, the leader was changed once, at every 1.3 s from the commit to its conviction, with a parent that took 0, 2, 3.5, 5 or 8 s to become ready. In all 207 runs the culprit was convicted, and no round counted
whose parent was ready only after the suspect's last crash. The change cost at most 62 s: 136 s against 75 s. Late reports and hosts of version 0.1.0 were not tried.
