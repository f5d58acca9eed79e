# X96. A culprit is not convicted while the leader changes in every trial

Closed since: [holding commits](../holding-commits.md) replaced the proofs of order. At the time it was partly fixed: see [what is left](#what-is-left). It is mostly the price of [X95](X95-a-new-leader-counted-a-parent-that-was-ready-too-late.md), whose fix was kept because a wrong revert is worse than a late one.

## How it showed

In the rollout package's rig, a culprit crashes a second after it is ready, and the leader changes in every round, after the last crash. Before that fix it was convicted in 44 s. After it, it was not within five minutes.
Nor was it within two, if its parent is slow to become ready and the leader changes earlier, since a new leader measures no [head start](X39-a-culprit-fails-before-its-parent-is-ready.md). Once a leader lasts, the culprit is convicted.

Two culprits in a row were also not reverted within four minutes under a new leader every 7 s or 11 s, with or without that fix. With one every 17 s, the revert was due after about 67 s.

## Cause

A new leader had not seen whether the parent was ready before the crash, and had no way to ask. Also, a leader waits 15 s for a suspect's next failure if it cannot tell the order. Each new one began that wait anew,
so under leaders that lasted for less the round never ended.

## Fix

The hosts now prove the order to any leader (`rollout/hindsight.go`). It finds by bisection for how long one of the parent's hosts can prove that it has been healthy. Every host on which the suspect has failed
must then prove that its *first* failure came within that time. The parent must also stay healthy for as long as the suspect can have been. So such a round counts only if it would have under a leader that had seen it all.
Times are taken when a proof arrives and when a question leaves, so a delay can only keep a round from counting.

Hosts could already date their *last* failure. That would have counted a parent that became ready between two crashes, which a leader that lasts does not, so `Challenge` has a new field, `first_failure`.

The wait for the next failure now runs from the last one that this leader has seen happen, or else from the round's opening.

## Cost

A host of version 0.1.0 gives no valid proof for the new field, and nor does an agent that has restarted since the failure. The round is then judged as before. The log has not changed.
An inherited round that cannot be proved ends up to 3 s later. One that has been open for 15 s no longer waits for another failure, and so may cost a trial.

In the rig, with a parent that is ready at once or after 0.5 s:

| The culprit | The leader changes | Before | Now |
|---|---|---|---|
| crashes a second after it is ready | in every round, after the last crash | over 300 s | 21 s |
| the same | every 7 s | over 300 s | 17 s |
| fails to start | every 7 s | over 300 s | 31 s |

With a parent that takes 3 s, a leader must still last for 30 s. With shorter terms a conviction is a matter of luck, which has shifted: of 23 lengths from 24 s to 29.5 s, five brought one within ten minutes before, and three do now.

## Tests

In `rollout/hindsight_test.go`, the first two fail without the fix, and the other three check that an unfair round does not count. The host's side is `reconcile/testdata/first-failure.txt`.
A sound commit met [outages that end only new programs](X39-a-culprit-fails-before-its-parent-is-ready.md#attacked) in 117 runs of three minutes, with a parent that took 1 to 5 s and a new leader at 0.3 to 11 s into every round. It was never convicted.
In 264 runs with a parent that took 1.2 s or more, the first round counted in just the same ones as before.

## Attacked

Somebody else attacked the proof, and it held. In the rig, 600 runs had a new leader every 2 to 36 s, one or two hosts a side, start times that varied, clocks 1% off, hosts of version 0.1.0, agents that forgot
the first failure, and questions and proofs that took up to 1.5 s each. In a quarter the relay changed questions and replayed old proofs. The proof made 68 rounds count, and in each the parent had been ready before every first crash.
Of 300 culprits, 215 were convicted within three minutes, against 176 without the fix. None of 300 sound commits was, under outages of up to 2.7 s that came and went. But none of their rounds counted by the proof, so that says little about it.
Reboots, and what a real agent remembers, were only read.

Each test fails without the part that it is for. Two guards had none, and now do: that every failed host must give the proof, and that the parent must run for as long as the suspect can have.
Three still have none: the 2% for clocks, that the host which was asked must be among those that outlast the suspect, and that the parent is asked again when that time grows.

Without the proof, a new leader still counts a round if it sees the parent healthy and then *any* crash, which need not be the first. That is [X95](X95-a-new-leader-counted-a-parent-that-was-ready-too-late.md)'s rule, and a leader that lasts is stricter.

## What is left

- A culprit that crashes before its parent is ready needs a head start, which only a leader that lasts for some rounds can measure and judge. The log would have to keep the measurements,
  and the hosts would have to prove when the suspect became ready. That was not tried. `knownbugs/run X96` shows this case.
- By reasoning, the crash must follow the parent's health by 2% of the time since then, and two trips of a message. Otherwise the order cannot be proved.
- With a new leader every 5 s, a culprit that fails to start was not convicted. No round ended.
