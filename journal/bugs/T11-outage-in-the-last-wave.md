# T11. An outage of the traffic in a last wave barred a sound build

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
