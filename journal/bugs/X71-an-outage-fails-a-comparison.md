# X71. One outage failed a comparison, and barred a sound build

Partly fixed: see "What is left". [T11](T11-outage-in-the-last-wave.md) is the same for the traffic.

## How it showed

By reading: LIMITS.md described it, and the README did not list it as a bug. In the leader's tests, an outage of 15 s in a last wave then barred a sound build.

## Cause

In a last wave no host is left on the old build, so the comparison is with the time before the rollout. An outage that has begun since makes any build look worse.

## Fix

As with the traffic, such a result rolls the build back as soon as before, but the rollout ends as stalled. The train tries again after 5 s, and a policy with a single wave then gets a first wave of half of the hosts.
A bad build fails there against the old hosts, and is barred. In a last wave a comparison bars only if the rollout began five minutes after the first such stall. By then an outage that is still going on is in the past too.

## Cost

By reasoning: a bad build that first fails a comparison in a last wave runs in one more rollout before it is barred. One that fails only when every host has it runs in two more, and is barred over five minutes later.
A build from `ship` is not tried again by itself, so after one such rollout it is rolled back but not barred. No format has changed.

## Tests

`rollout.TestAnOutageThatFailsAComparisonInTheLastWaveBarsNothing` and `rollout.TestABuildThatFailsAComparisonInALastWaveIsBarredInALaterRollout` fail without the fix.

## Attacked

**The fix let a bad build succeed.** The retry began 5 s after the rollback, and its last wave was compared with that moment. A query by hosts, like the one in the documents, then still shows the bad build,
which so passed a comparison with itself. In the leader's test rig, a build that is bad only when every host has it succeeded in its second rollout. Before the fix it was barred.

That is mended. A rollout that begins within five minutes of such a stall is compared with the time before the stalled one (`beforeStalls`, now `baseline`). `rollout.TestARetryIsNotComparedWithTheTimeWhenItsOwnBuildRan` fails without that.
The price is paid on a busy branch, where no five minutes pass between rollouts. With a lasting outage and a commit every minute or every three, the train stood still for six minutes, barred one sound build, and then went on.
Before the fix that bar came at once. A query that looks back for over five minutes still sees some of the bad build in the third rollout, and a verdict leaves the same mark as a stall ([X74](X74-compared-with-a-barred-builds-time.md)).

Only the leader's decisions have changed, so old entries replay as they did. After a comparison's stall, the advice of `ship` speaks only of the traffic.

**The mend was attacked in turn.** Its price does not take a busy branch. In the rig, an outage began in a last wave and lasted, and one more commit came between 30 s and 465 s later, in steps of 15 s.
If it came after 315 to 345 s, its sound build was barred: the first stall was five minutes old, so a comparison could bar, but the second was not, so it was made with the time before the outage.
At the other 27 moments nothing was barred, and the commit shipped. The mend was kept, since without it a bad build succeeds. It was mended later: see below.

## Limits

A `max`, or a command that does not look at the old hosts, had no control in any wave, so one outage before the last wave barred a sound build.

Now each bad finding in an early wave is followed by the same comparison of the stable build with itself (`rollout/limits.go`). If the old hosts break the limit too, the rollout stalls.
A build may be what harms them. So a rollout that follows the pause asks the same before its first wave, and a failure bars if the stable build kept the limit then.
The pause of [X74](X74-compared-with-a-barred-builds-time.md) also mends the late commit described under "Attacked", and queries with a range of up to 15 minutes.

It costs two more queries or runs of the command before a rollback, each of 30 s at most. A build that harms the old hosts too is barred in its third rollout, over five minutes later, and not in its first.
A change of leader in that rollout costs another. A command that fails a build against itself bars nothing any more, though it still rolls back. In an outage that breaks a limit, a commit that would cure it can wait for the pause.

`rollout.TestAnOutageThatBreaksALimitBarsNothing`, `TestABadBuildIsBarredByALimitWhicheverHostsItHarms`, `TestANewLeaderDoesNotAssumeThatTheStableBuildKeptALimit` and `TestACommitLateInALastingOutageIsNotBarred` fail without this.
The comparison in `TestABuildThatFailsAComparisonInALastWaveIsBarredInALaterRollout` rejected every build, the stable one too, which is how an outage looks. It now rejects only the bad build, and the test demands the same as before.

**The limits were attacked** by somebody who had not written them. No answer about the stable build counted as a kept limit, so one outage could still bar a sound build ([X147](X147-no-answer-passed-for-a-kept-limit.md)).
On real processes (`limits` in `check/fleet`), a build was rolled back 2 to 4 s after `ship`, and after 63 s when the old hosts' query hung. That is before the rollback's entry, so P5's ten minutes are not touched.
Each of the tests above fails on the code before the fix. The changed test is as strict: its comparison gives the same answer to every question that was asked before, and it passes on the code before the fix too.

## What is left

`knownbugs/run X71` shows each of these.

- A command that the stable build has never passed is not tried on it. One that rejects every build looks just like an outage, and the service file promises a bar for it, which `comparisons` in `check/fleet` demands.
- A stage's first rollout has no stable build to hold to a limit. An early wave bars at once there, as `rollout.TestComparisonsTellBadDataFromMissingData` demands.
- A second outage that begins in the rollout after the pause still bars. Nothing tells it from a fault that shows only on every host, or that harms the old ones.
- So can a single one that lasts, if the comparison looks back further than the pause, as in X74.
- So can one in which the stable build has no data, if that lasts through the pause, or if the answer is empty and it has never had to pass that query on data ([X147](X147-no-answer-passed-for-a-kept-limit.md), [X186](X186-a-timeout-passed-for-an-empty-answer.md)).

## The pause is no proof

A new command, a service's first rollout and a stable build without data no longer let one outage bar, since [a bar needs a witness](../a-bar-needs-a-witness.md). `TestNoOutageBarsABuildForLastingLong` shows the three.
Two outages, and a query that looks back further than its file says, are left. So is X50.
