# X80. A commit waited for every later stage

## How it showed

Seeds 11204 and 11207 of `chaos --mixed` broke P9 in the service with three stages. In 11207 a commit that was merged at 174 s still waited from 228 s to 256 s,
while four rollouts took two older releases through the later stages.

It needs no fault and no load. With the default deadline and five stages whose rollouts take seven minutes each, a commit took 41 minutes to succeed in the first stage, where 30 are promised.

## Cause

A service runs one rollout at a time, and a release at an open gate always went before the first stage. So a commit's wait grew with the number of stages and of releases at their gates.
P9 does not count a wait at a gate, but this was a wait for other releases.

## Fix

Once a commit has waited for a sixth of `rollout.deadline`, which is 7.5 minutes by default, the first stage has every other turn. The commit above takes 20 minutes.
Only the leader's choice has changed, so old entries replay as before.

## Cost

While commits are overdue, a release can need twice as many turns to pass the later stages. That includes one with new settings or a new secret. A commit that cannot ship counts as overdue until a later one has.
P9 still assumes that the rollout which is running and the commit's own fit in the time that is left.

## Tests

`rollout.TestACommitDoesNotWaitForEveryLaterStage` fails without the fix. `rollout.TestOverdueCommitsDoNotKeepAReleaseFromTheLastStage` shows that the later stages still have their turns.

## Attacked

By reading, nothing broke. The state machine is unchanged, and a release enters a stage only through the same checks of its gate. After any rollout in the first stage an open gate goes first, and so it does
whenever the first stage has nothing to do, so a commit that cannot ship starves no stage. Both tests passed 20 times.

The cost is a little wider than stated. A build that keeps stalling in the first stage is now tried again between any two rollouts of later stages, and the extra turn can make a release miss a short window.
