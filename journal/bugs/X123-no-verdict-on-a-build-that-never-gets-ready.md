# X123. With the default `start_timeout`, a build that never got ready was never barred

It broke D39 of [the promises](../../test/check/PROMISED.md). Most of it came with the fix of [T3](T3-one-failure-on-two-hosts.md).

## How it showed

In the simulator, with a `start_timeout` of a minute or more, such a build's rollout ended as stalled, with waves of any size. Nothing was barred and no commit was named, so the train
gave the build to hosts eight times in 50 minutes. Version 0.1.0 did that only if the first wave had one host. The lab's fault tests shorten `start_timeout`, and so did not see it.

## Cause

A rollout stalled once a host had given up, and there had been no progress for a minute and one `start_timeout`. A host gives up after its second look, which is two such timeouts
after the wave opened, and accuses the build only when the stable one has started again. The rollout stalled in between.

## Fix

It now counts as progress when the first and the second host fail, and when they give up. Only the leader's choice has changed, so old entries replay as before.

A first try waited for five `start_timeout`s instead. That kept a rollout whose hosts never answer for six minutes, which `rollout.TestHostsThatCanRunNothingAreNoAccusers` forbids.

## Cost

These are seconds from `ship` to the ending, in the simulator, with four hosts. The `start_timeout` is a minute more than the stable build needs.

| First wave | The stable build starts in | 0.1.0 | Before | After |
|---|---|---|---|---|
| One host | 0 s | 121, stalled | 125, stalled | 187, verdict |
| One host | 50 s | 171, stalled | 272, stalled | 432, verdict |
| Two hosts, or all | 0 s | 63, verdict | 124, stalled | 127, verdict |
| Two hosts, or all | 50 s | 161, verdict | 272, stalled | 322, verdict |

The commits behind such a rollout wait that much longer, which makes [X122](X122-a-commit-waits-behind-a-build-that-never-gets-ready.md) wider. But the build is not tried again.
If the starts do not fit in `deadline`, the rollout runs out of time, and nothing is barred.

## Tests

`sim.TestABuildThatNeverGetsReadyHasAVerdictWithTheDefaultTimeout`. All three of its cases fail without the fix. On real processes, with a first wave of two hosts, the rollout stalled after 125 s without it, and had its verdict after 128 s with it.

## Attacked

Somebody else confirmed that, and tried other shapes in the simulator: 2 to 30 hosts, one to four waves, a stable build that needs 0 to 240 s, and a fault in one region or on half of the hosts. Of 108 runs, the 63 that there was
time for all ended in a verdict. But in the rig the rollout still stalled if other hosts had given up early. That is [X151](X151-a-stall-during-second-looks.md), which is fixed.

The same commit changed no existing test or checker. The tests of X120, X121 and X122 that it added each failed in three runs of three, for the reasons that their files give: no leader in 45 minutes, an ending after 33 s,
and a commit that took 2,166 s.
