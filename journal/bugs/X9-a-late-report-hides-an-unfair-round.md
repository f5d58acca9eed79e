# X9. A late report hides that the parent started after the suspect's last failure

Partly fixed: see "What is left". It is what [X-order](X-order-a-new-leader-counted-an-unfair-round.md) had left.

## How it showed

In `explore`, seeds 93500017 and 93500151 of a run of 300, the parent was started 38 ms and 190 ms after the suspect's last crash, and the round counted. Both commits were bad.

## Cause

The leader knew the order of the two only from the hosts' reports. It gave the suspect no benefit of the doubt if both arrived in one step, and could not see that a report was late.

## Fix

The suspect's hosts now prove the order. Some time after it has heard of the parent's start, the leader asks them whether the suspect has failed within that time, less 2% for the clocks.
A host measures from when the question arrives back to when its supervisor saw the failure. So a late report or a late question can only make it say no.
Without that proof the round counts for nothing, and the next trial starts the parent first, as after any other round in which that was too late.

To start the parent first in every round would prove the order too. That was tried, and is worse, since an outage that begins in between counts against the suspect. In `explore`'s world, with only sound commits,
programs that start within 100 ms, and 60 seeds of 60 outages of starts, each 1 to 4 s long and 1 to 10 s apart:

| | Rounds | Lost by a sound commit | Sound commits reverted | Median time to revert a bad one, of 100 |
|---|---|---|---|---|
| Before | 957 | 7 | 0 | 12.9 s |
| The parent always first | 1,194 | 196 | 3 | 15.2 s |
| The hosts' proof | 962 | 9 | 0 | 12.9 s |

## What is left

- A canary of version 0.1.0 gives the proof without looking at the time. The order is then that of the reports, as before.
- So it is if the suspect fails only by its traffic or a comparison, which have no date. The parent must then have been heard to be healthy before the failure was proved.
- A host reports a start once its supervisor has taken the order. One that is slow to prepare the program runs it later than that.

But for starting the parent first, no fix of these has been tried.

## Cost

With `failed_in`, a challenge's `healthy_for_ms` now has a meaning. Each round takes a few more challenges. If a suspect's last failure comes so soon after the parent's start that a report and a challenge cannot travel in between,
as may happen on slow links, the revert costs up to 15 s and one more trial. That happened to none of the 100 bad commits above. The further trial has the weakness of the table's second row.

## Tests

`rollout.TestALateReportDoesNotHideThatTheParentStartedTooLate` and `reconcile/testdata/dated-failure.txt` fail without the fix.
`TestBugX9ALateReportHidesThatTheParentStartedTooLate`, in `knownbugs`, shows what is left with hosts of version 0.1.0.

On real processes, 14 scenarios of `check/trains` passed on a busy machine, with 13 reverts. `three-culprits-in-a-row` took 51 s, as before. Hosts declined the proof in one round after a change of leader, and once besides.
A real canary of version 0.1.0 was not tried: what it answers was read from its source.

## Attacked

Somebody else attacked the fix, and it stays as it is. The rollout test fails without it.

Run, in the rollout package's rig: a culprit that crashes at its start or soon after, a parent that starts at once or 5 s late, a change of leader at 6 or more moments, and the dated question answered or always lost.
With current hosts all of these ended in a conviction within a minute. Losing every such question cost about 20 s. With hosts of version 0.1.0 on one side the results were the same, until the case of a late parent and a later crash.
That was never convicted, nor with such hosts on both sides, with or without the fix: [X39](X39-a-culprit-fails-before-its-parent-is-ready.md).

Only read:

- No other challenge sets both `failed_in` and `healthy_for_ms`, in this version or in 0.1.0. The proofs of both versions cover both fields, and relays keep challenges apart by their nonces.
- The wait for a further failure ends, since a host reports only its first few. A trial in which the parent goes first needs no dated proof.
- Each second the question gets a new nonce. Where an answer takes longer than that, none counts, however late the suspect failed. That costs the further trial.
- The loss of a host or of a supervisor is dated when it is noticed, so its proof can be too generous. Its report is no better.

Seed 94710284 of `explore` at 1d6cbd1d, before the fix, is this bug too. The parent started 7 ms after the suspect's last crash, the round counted, and a bad build was barred.
With the fix the seed plays alike up to that moment. The suspect's host then declines the proof, and the round does not count.
