# X156. Traffic returned to a candidate after a reboot, or after the host could not check it

It broke P4: a host does not flip back and forth. It is what the fix of [X124](X124-traffic-returned-after-an-excused-failure.md) had left.

## How it showed

In an attack on that fix. A candidate served, and then the host went down, or had no thread for the health command. The restarts failed, so the host went back to the stable build.
At the second look the candidate got the clients again.

## Cause

Only the two failures that a build is excused left a trace of its having had the traffic. A first loss of the host left none, and nor did a failure that is always the host's.

## Fix

All of them now leave it (`noteExcusedRun`). After a reboot the host does not know whether the program had been ready, and assumes so, unless it had already given up on it.

## Cost

By reasoning: if a host goes down while it runs or starts a sound candidate, and that then fails its restarts, as when a database comes back later than the host, the host stays on the stable build.
The rollout may then end as stalled, where it used to go on. That stall counts as any other does (T3, "What is left").

## Tests

The cases `reboot` and `starve B` of `reconcile.TestTrafficDoesNotReturnToACandidateWhoseFailureUnderItWasExcused` fail without the fix.
`reconcile.TestARebootOnTheFallbackDoesNotKeepTheTrafficFromASecondLook` holds its limit. No transcript has changed. Nobody else has attacked the fix.
