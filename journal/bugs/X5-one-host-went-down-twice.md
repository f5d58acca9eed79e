# X5. A host that went down twice, for reasons of its own, helped to bar a sound build

Partly fixed: two power cuts on each of two hosts still bar a sound build. `knownbugs/run X5` shows that.

## How it showed

In seed 61200022 of `explore`, one host lost its power twice during a service's first rollout, and a regional outage failed the build on another. The two were taken for accusers.

## Cause

Since the fix of H5, the second loss of a host made it an accuser like any other. But the two hosts had failed in unrelated ways, so neither confirmed the other.

## Fix

A host now reports that it has gone down twice. The leader counts it as an accuser only if a second host has done so too, or if it is the service's only host, or once a third loss has made it give up.

Two power cuts on each of two hosts of a small wave still bar a sound build, as two crashes on each do. Nothing tells them from a build that takes its hosts down.
Without canaries the commit is also named as the likely culprit, if its parent has succeeded. The leader's tests showed that, and no revert.

## Cost

By reasoning: none for a build that takes every host down. One that takes a single host down, and crashes on one other, is barred one loss later. There is one new fact.

## Tests

`rollout.TestAHostThatGoesDownTwiceAccusesABuildOnlyIfAnotherHasToo`. The transcript `reconcile/testdata/host-loss.txt` shows the new fact.
Later changes made the seed play otherwise. So it was run on the commit that listed the bug, where it fails, and passes once this fix is applied.

## Attacked

Somebody else read the change, and ran that seed and H5's reproduction. Nothing broke.
Somebody else had a build end its agent, its supervisor and itself 5 s after each start, on real processes. In fleets of 1, 2, 3 and 5 hosts it was rolled back for its failures, on two hosts at most, and so it was behind a relay
of version 0.1.0. `rollout.TestABuildThatTakesEveryHostDownIsBarredOnTheFirstTwo` keeps that. The fix's test fails without it. By reading, a build that takes one host down and crashes on one other stalls, and is not
barred, if the third loss takes longer than the rollout waits.

**Later.** Power cuts no longer bar a build at all: see [a bar needs a control](../undecided.md). Two crashes on each of two hosts still do.
