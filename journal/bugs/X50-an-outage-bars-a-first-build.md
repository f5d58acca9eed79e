# X50. One outage barred a sound build in a service's first rollout

Partly fixed: in a later stage's first rollouts, an outage of over five minutes still does. `knownbugs/run X50` shows that.

## How it showed

`explore` used to excuse any bar on a sound build that had failed from an outside cause on two hosts. When those bars were [sorted by their cause](../fault-tests-after-the-fixes.md#what-explore-excused),
about a fifth came from an outage in a rollout that had no stable release. In seed 205000149 that barred three builds in a row. In 206001617, with `--with outages --without stages,untidy-git`, the commit was named too,
once its parent had succeeded. In a later stage, such a verdict also withdraws the release from the stages before.

## Cause

A host accuses a build if it fails and the stable one starts. With no stable one, to give up was enough. So an outage of about ten seconds looked like a bad build.

## Fix

Such a rollout is rolled back as soon as before, but ends as stalled, with `worse_without_control`, as in [T11](T11-outage-in-the-last-wave.md). Failures bar a build only in a rollout of the same release, or the same commits and settings,
that is accepted five minutes or more after the first such ending (`rollout/outage.go`). Only the leader's decision has changed, so old entries replay as they did.

## What is left

A longer outage, or two that are five minutes apart, give the same reports as a bad build. Never to bar would try a bad build for ever, and never name its commit. A comparison that fails in an early wave of a first rollout still bars at once.

## Cost

By reasoning: a bad first build runs in three rollouts of the train and not in one, on hosts that have nothing else to serve. Its bar, the naming of its commit and the rejection of bad settings come about five minutes later.
A newer commit is tried at once, and so are earlier ones. A build that is bad only in a later stage, and is the first to get there, stays in the earlier stages for that long. `ship` still exits with 3.

## Tests

`rollout.TestAnOutageBarsNothingInAServicesFirstRollouts` and `rollout.TestABadFirstBuildIsRolledBackAtOnceAndBarredAfterFiveMinutes`. `explore` no longer excuses such a bar.

Some tests wanted a verdict on a service's first build, though that was not their subject. They now ship a sound build first, and assert what they did: the script `unbar`, and in `rollout`
`TestASecondHostRunsTheBuildForAsLongAsTheFirstDid`, `TestARolloutThatMakesNoProgressEndsInMinutes`, `TestAFloodOfOrdersDoesNotPutOffTheEnding` and `TestARejectedCommandBacksOffAndDoesNotPutOffTheEnding`.

## Attacked

Two faults were found in the leader's test rig, and mended. Each has a test in `rollout/firstrollout_test.go` that fails without its mend.

- **Two bad builds took turns in a later stage.** Only a stage's last rollout set the long pause. With two releases at the gate, each stall let the other in after 5 s, so the stage had 20 rollouts in five minutes.
  Now each build waits out the pause after its own last stall, and the stage has 4. This holds for stalls of every kind.
- **A mistake in the settings used up the five minutes.** The first try under corrected settings came after the pause, so one short outage then barred the build. Now only failures under the same settings count.

These held. In each of the 31 patterns of bad commits among a service's first five, merged at once or 20 s apart, the newest sound one shipped within 100 s, each later one was barred within 400 s, and no build had
over three rollouts. A retry needs no second approval. A stage that is added to a running service inherits a stable release, and so bars at once, as does a first `upgrade`. No old entry has the new ending.

These are left. If a bad commit has stalled and is not tried again, as during a freeze, one short outage five minutes later bars the build of its fix. Corrected settings wait for the pause, of up to five minutes, and meanwhile
`where` shows the commit as `built`, with the failure as its reason. A first build that takes its hosts down does so in three rollouts, and those hosts may serve other services.

The five changed tests assert all that they did. They wanted a verdict at once on a first build, which is the very thing that the fix takes away, and `TestABadFirstBuildIsRolledBackAtOnceAndBarredAfterFiveMinutes` covers what took its place.
Every scenario of `check/trains`, and all in `check/fleet` that were read, begin with a sound build. `wrong.yaml` in the lab's tests has a bad first build, and passes unchanged.

A third person read the two mends, and found no fault. Each pause counts from an ending in the past, so no gate stays shut. A stall under other settings is only left out,
so a bad build is barred five minutes after its settings last changed. Both are decisions of the leader, and change no replay.

## The pause is no proof

Failures in a service's first rollout now never bar, since [a bar needs a witness](../a-bar-needs-a-witness.md), which has the cost. `TestNoOutageBarsABuildForLastingLong` shows it.
One test demanded the bar after five minutes, and now demands a rollback without one.

The same was tried for later stages, and undone. Nine of the seeds in `explore`'s tests then broke P9. In the four that were read, a bad build passed the first stage, and was tried in the next for ever, so that stage ran nothing.
A full fix would offer it the release before, whose success would be the witness.
