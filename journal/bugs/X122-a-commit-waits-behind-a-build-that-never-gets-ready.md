# X122. A sound commit waits behind a build that never gets ready

It broke B1 and D34 of [the promises](../../test/check/PROMISED.md).

## How it showed

Seeds 9302, 10605 and 11219 of `chaos` missed the lab's shortened limit for P9. With the default `start_timeout` the wait is about three minutes, and the promise holds.
But a service may set a longer one. With ten minutes, and a first wave of one host, the commit that mends such a build takes over 30 minutes in the simulator. Version 0.1.0 took 13.
With eight minutes, and a sound build that needs seven to start, it takes 40, where that version took 25.

## Cause

A service has one rollout at a time, and only `start_timeout` shows that a program will never be ready. The first host takes one timeout. The second takes another, and a third for the
second look that came with [T3](T3-one-failure-on-two-hosts.md). Until [X123](X123-no-verdict-on-a-build-that-never-gets-ready.md) was fixed, the rollout stalled before the third, and the two cases above took 22 and 32 minutes.

## Why it stayed open at first

These were considered, and none was built.

- Without the second look, one outage bars a sound build again.
- A shorter second look, or one after a shorter first start, fails a sound build that is slow to start.
- If a newer commit ends the rollout, a busy branch never has a verdict, and its culprit is never named.

A first wave of two hosts saves one timeout.

## Fix

The third, but only after ten minutes. If a train's first wave has been open so long, the build has failed on a host and been healthy on none, and a later commit is ready, the rollout stalls and that commit goes.
With the default timeout the verdict comes long before. With a long one, such a build may now get no verdict.

## Tests

`TestABuildThatNeverGetsReadyMakesNoSoundCommitLate` in internal/lab/sim.
