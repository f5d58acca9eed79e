# X9. A late report hides that the parent started after the suspect's last failure

Closed since: [holding commits](../holding-commits.md) replaced the proofs of order. At the time it was partly fixed: see "What is left". It is what [X-order](X-order-a-new-leader-counted-an-unfair-round.md) had left.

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

## What that left

- A canary of version 0.1.0 gives the proof without looking at the time. The order is then that of the reports, as before.
- So it is if the suspect fails only by its traffic or a comparison, which have no date. The parent must then have been heard to be healthy before the failure was proved.
- A host reports a start once its supervisor has taken the order. One that is slow to prepare the program runs it later than that.

## The second fix

- **Old hosts.** The challenge has a new field, `dated`, which the proof covers. A host of version 0.1.0 leaves it out, and so shows that it has not looked at the time. Such a round counts for nothing.
  After two that the suspect seems to have lost, the parent goes first. One would not do: by the table, a round with the parent first is lost by accident far more often. With two, a conviction needs all that it needed before, and two more rounds.
- **Traffic.** Once the parent is heard to be healthy, the suspect's hosts are asked whether the requests that they serve *from then on* are worse too. Without that proof in 15 s, the round does not count and the parent goes first.
- **Comparisons.** The suspect's begin only once the parent is heard to be healthy, and their window begins there. A query that ignores `$window` can still look further back.
- **Slow preparation.** A supervisor says that a program is `preparing` until its command has been executed, and a canary reports that as `KIND_PREPARING`. The parent's start is when that ends, also where it goes first.

## What is left

An agent or supervisor of version 0.1.0 does not say that it is still preparing, and a relay of that version drops the fact. Such a host tells nothing between the order and the program's health.
To have the suspect wait for that was tried for [X39](X39-a-culprit-fails-before-its-parent-is-ready.md), and convicted a sound commit.

## Cost

With `failed_in`, a challenge's `healthy_for_ms` now has a meaning. Each round takes a few more challenges. If a suspect's last failure comes so soon after the parent's start that a report and a challenge cannot travel in between,
as may happen on slow links, the revert costs up to 15 s and one more trial. That happened to none of the 100 bad commits above. The further trial has the weakness of the table's second row.

The second fix adds a field to `Challenge` and to `Program`, and a kind of fact. A trial on canaries of version 0.1.0 has four rounds in place of two. A suspect that fails by its traffic must do so twice in each round.

## Tests

`rollout.TestALateReportDoesNotHideThatTheParentStartedTooLate` and `reconcile/testdata/dated-failure.txt` fail without the fix.
So do the five tests in `rollout/order_test.go` without the second, whose first is the former reproduction. `knownbugs/run X9` shows what is left.

On real processes, 14 scenarios of `check/trains` passed on a busy machine, with 13 reverts. `three-culprits-in-a-row` took 51 s, as before. Hosts declined the proof in one round after a change of leader, and once besides.
A real canary of version 0.1.0 was not tried: what it answers was read from its source.

With the second fix, 9 scenarios passed, among them four with errors on the canaries and `new-version-in-a-trial`. On full cores, four runs of `three-culprits-in-a-row` took 105 to 111 s, beside four without the fix that took 104 to 108 s.
Hosts declined the proof 16 times with it, and 14 times without.

## Attacked

Somebody else attacked the first fix, and it stays as it is. The rollout test fails without it.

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

### The second fix

Somebody else attacked it. Its five rollout tests, the transcript and the supervisor's test each fail without their part. Two things broke in the leader's tests, and were mended:

- **A culprit passed its trial.** A new leader began the comparisons' window afresh, but passed the suspect at the first finding. A comparison that has no data for so short a window cleared a bad build, which went on to a rollout.
  The suspect now passes only once its comparisons have covered a whole bake (`TestACulpritDoesNotPassItsTrialOnAComparisonOfLessThanABake`). A change of leader can therefore add a bake to a round.
- **Hosts between the versions** can leave latency out and do not know `dated`. Their answer about errors was taken for a false one, so the parent went first after one round in place of two
  (`TestHostsThatLeaveOutLatencyAndCannotDateErrorsAlsoHoldTwoRoundsSideBySide`). They do date a crash, but cannot show it, and so count as old.

With old hosts on either side or both, a culprit that crashes soon after its start was convicted in 31 to 41 s, where it took 15 s. With a new leader every 30 s as well, it took up to 51 s.
On real processes and busy cores, `three-culprits-in-a-row` settled after 55, 68 and 67 s of its 120. Beside those, a build without this fix and those of X30, X39 and T11 took 63, 72 and 64 s.

Only read:

- A relay that does not know `KIND_PREPARING` drops the kind and keeps the report. Only a serving program is adopted, so none stays `preparing` under a new supervisor.
- A stolen relay can say for ever that a parent is being prepared, which keeps a trial from ending. It can already keep every rollout from succeeding.
- The changed tests are as strict as before. `crowding-after-a-recovery.txt` only gains the new fact, the supervisor's test gains two checks, and the rig answers an undated challenge as it did.

A third person attacked those two mends, and they held. Each test fails without its mend. With a new leader at five moments of each round, and a parent that starts at once or late, a culprit that only a comparison shows was always convicted, within 43 s.
One that fails requests was convicted within 29 s on all nine pairs of current, old and in-between hosts. By reading, the rig's flag `undating` changes nothing for the other tests.
