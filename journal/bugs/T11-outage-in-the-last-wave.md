# T11. An outage of the traffic in a last wave barred a sound build

Partly fixed: see [what is left](#what-is-left).

## How it showed

With `traffic: judge` and no canaries, every request failed for 15 s during the last wave. The build was barred with "there is no control", and its commit was named.

## Cause

A verdict that rested only on the hosts' own pasts counted like one against a control.

## Fix

Such a verdict rolls the build back as soon as before, but the rollout ends as stalled, and its ending says why. The train tries again after 5 s. A policy with a single wave
gets a first wave of half of the hosts for that rollout, so a bad build now meets a control, and is barred in the usual way.

Some faults show only when every host has the build, and would be shipped for ever. So a second verdict without a control bars, if the leader has watched that rollout's early waves
and their control never became worse. One long outage therefore bars nothing. Two outages, each of which begins in a last wave of the same commits, still do. Nothing tells them from such a fault.

To bar if the stable build does well after the rollback was not chosen: an outage of about ten seconds ends just then.

## Cost

By reasoning: a bad build that first shows in a last wave without idle canaries runs in one more rollout before it is barred, and its commit is named that much later. A sound one that
met an outage takes one more bake. `Fail` and `Ending` have one more field.

## Tests

`rollout.TestAnOutageOfTheTrafficInTheLastWaveBarsNothing`, `rollout.TestABuildWhoseTrafficIsWorseWithoutAControlIsRolledBackAtOnceAndBarredTheSecondTime`, and `outage-in-the-last-wave` in `check/trains`.

## Attacked

Three things broke in the leader's tests, the first also with real processes, and were mended (`rollout/outage.go`):

- A build that harms its control too, as by overloading a database, looked like an outage every time. It was never barred, and reached every host every five minutes. From the third rollout on,
  the first wave now opens without hosts, and the stable build is watched alone for the warm-up and 15 s. If it serves 50 requests and is no worse, the verdict bars
  (`TestABuildThatHarmsItsControlTooIsBarredTheThirdTime`). A service whose deadline has no room for the wait still repeats such a build.
- If the deadline had no room for a control, one outage barred a sound build in its retry, 5 s later. There a verdict now bars only five minutes after the first
  (`TestAnOutageBarsNothingWhereTheDeadlineLeavesNoRoomForAControl`). A longer outage still can.
- A bad build's first verdict was held against its fix, so one outage barred that. It no longer is once the bad build has been barred (`TestOneOutageDoesNotBarTheFixForABuildWhoseTrafficWasWorse`).

The tests' relay now sends no sums before the first wave, like a real one, and counts requests. By reading: with one wave, each step of a bisection meets every host once without a control,
and the culprit is named only after a pause of five minutes.

A second attack showed that a service with rare requests never reached those 50. The watch now goes on until it has, for up to five minutes or half of the time that the deadline can spare
(`TestABuildThatHarmsItsControlIsBarredAlthoughRequestsAreRare`). A change of leader during or after the watch was only read: it forgets the watch, which can spare a build and cannot bar one.
The change to the tests' relay was read too. It shows the control later than before, which makes the tests of outages no easier.
On real processes, with a request every 4 s on each of four hosts, the watch went on until it had enough, and the third rollout barred the build. `requestsEvery` alters nothing for the older tests.

A third attack barred a sound build in one long outage of a service with rare requests. No host of the control had had enough of them for its score to rise, so the control counted as well although every request failed.
A control that fails most of its requests, taken together, now counts as worse (`TestAnOutageBarsNothingAlthoughRequestsAreRare`). A milder outage still went unseen there:
with half of the requests failing, a fourth attack barred a sound build. A lower limit alone would keep a service that always fails that many from barring anything in its last wave.
By reading, the new rule can only spare a build.

## A mild outage where requests are rare

A control now counts as worse too if it fails a tenth of its requests, and most of its hosts have a score above zero. A score measures a host by its own past, so a service that always fails many is not affected
(`TestAMildOutageBarsNothingAlthoughRequestsAreRare`, the former reproduction, and `traffic.TestAControlWithFewRequestsIsWorseOnlyIfItFailsMoreThanItUsedTo`). This too can only spare a build, for one rollout.

### Attacked

Somebody else attacked this rule, and it stays as it is. Both tests fail without it. It was given controls that fail as many requests as ever, from 2 to 40%, for 60 reports of 1 or 50 requests each, 200 times over.
With two hosts or more it took such a control for worse in at most 4% more of the rollouts, and with a single host in up to 32% more. A bad build is then rolled back all the same, and needs a further rollout to be barred.
By reading, a build that harms a quiet control only mildly now counts among those that harm their control. It is barred the third time, or never where the deadline has no room for the watch.

## What is left

An outage that fails no request on most of the control's hosts during the early waves cannot be told from chance, and can still bar a build in the longer last wave.

Where the bakes fill the deadline there is no time for a control, and relays compare nothing between two rollouts. So a long outage and a bad build look the same. Never to bar there would send a bad build to every host
every five minutes, and a shorter bake would break P6. By reading, the outage bars only on hosts with under about 13 requests a second: a busier host's past is all outage after five minutes, so the build is no worse than that.
With several waves and no time for the watch, a build that harms its control is never barred. `knownbugs` has both cases, in the leader's tests.

## The pause is no proof

One long outage no longer bars where the bakes fill the deadline, since [a bar needs a witness](../a-bar-needs-a-witness.md). A control that has had no request is no witness either. A build that cannot be judged is tried less and less often.
`TestNoOutageBarsABuildForLastingLong` and `TestABuildThatCannotBeJudgedIsTriedLessAndLessOften` show these. Two outages, and a bad build that is never barred, are left, and `knownbugs/run T11` shows both.
