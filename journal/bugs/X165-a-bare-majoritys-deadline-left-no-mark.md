# X165. A bad build passed a comparison with a last wave that a bare majority had ended

Fixed. It is a case that the fix of [X145](X145-an-unjudged-last-wave-was-the-baseline.md) missed.

## How it showed

In the leader's test rig, during the attack on X145. A build was bad only when every host had it. Its last wave ran out of time while the controllers were a bare majority. It was tried again at once, and succeeded.

## Cause

Such an ending must be repeatable, so it carries the fleet time of the rollout's acceptance. With a deadline longer than the pause, the rollout seemed long past, and the baseline did not skip it.

## Fix

The baseline always skips a rollout with such an ending. Its record says neither when the build left the hosts, nor, if entries were lost, how far it came.

## Cost

The next rollout in that stage has an old baseline, however much later it comes. A bad build there takes one more rollout, and the pause, to be barred by a last wave.
By reasoning: no pause need follow such an ending, so a baseline without data can cost one more deadline.

## Test

`rollout.TestABuildIsNotComparedWithALastWaveThatABareMajorityEnded` fails without the fix.

## Attacked

By somebody who had not written the fix. The old baseline can lie in an outage, and a bad build then succeeds: [X185](X185-compared-with-an-outage-long-past.md), which is open.
`comparisons` and `limits` of `check/fleet` passed on real processes at their first run, with the fixes of X165 to X168. Neither has a bare majority.
